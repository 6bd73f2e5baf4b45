# L28: a start took an older root for one that it could not read

## How it showed

A root counted once one of a drive's two copies had it. If the other took no writes, and the first could later not be read, a start took the old one without a word.
Where only the latest root led to the log's end, as after a detour, flushed writes were gone, and the replicas voted as if they had them. A retiring shard whose only roots could not be read was passed over.

Found by the review of [H13](H13-an-unreadable-sector-in-a-log.md), by reading.

## Cause

Nothing on a drive told a copy that was out of date from one that was current.

## Fix

Each drive has a third place for each root, which is written when one of the two fails. A revision counts on a drive once two places have it, so any two that can be read include the latest.

A drive with two places that are damaged or can't be read may have a later root. If such drives, with those that are lost, could make a root's quorum, the start overwrites nothing and asks for a write-off.
It goes on whole if the sectors come back. After a write-off the shard knows that it may have lost writes, and its new root outranks any that reappears.

## Tests

The last four in `bad_sectors_at_start.rs`. Each fails without the fix.

## Cost

The header's layout has changed, and `cores` is at most 254, where it was 256.
On a node of two drives, two bad places of one root on either drive now need a write-off, though the other drive may be current. A root that meets a bad sector takes 20 ms longer.

## Review

A tester read the change, and ran two cases on real nodes. In the first, one place of the root took no writes on all three nodes at once, the power failed, and another place could not be read: nothing was lost in any of the six pairs, where the old binary did not come back. In the second, 24 patterns of garbage were put in a stopped node's header, with one drive and two: each time the node became whole by itself, and then served as one of two. Two spoiled places of a shard that was never used also make a start ask for a write-off. A root that is lost in a detour was not staged. No break.
