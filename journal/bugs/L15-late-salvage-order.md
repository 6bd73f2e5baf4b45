# L15: a salvage's order was carried out after its node's reboot

## How it showed

An order reached its node 6 s late, after a reboot. The other two replicas were back by then, and were set aside with their new writes.

The review that made the list found it.

## Cause

The order named the time of the shard's latest report. The clock starts again at a boot, so that time seemed to be in the future, and its age was taken as zero.

## Fix

The order names the report's boot too (`Moment`), which is drawn at each start of the shard. It is refused in any other.

## Tests

`a_salvage_that_reaches_its_node_after_a_reboot_is_refused`.

## Cost

The order's format. A salvage that meets a restart gets 503, and must be repeated.

## Review

By reading: the boot is drawn afresh at each start of a shard, with or without a bookmark, and the order is checked just before it is carried out. Nothing was found.
