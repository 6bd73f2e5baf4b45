# L111: a write slipped between the check and the inferred finish

## How it showed

A tester of Cinder deleted a held migration's last source connection while the guest made its first write since `begin`. The write was acknowledged, the deletion
got 204, and the destination's older copy overwrote the block (P9). With no fault it took 8 of 60 tries.

## Cause

`check_finish` read the logs, and an unconditional `Switch` followed. Nothing stopped the source in between. libvirt's answer had the same gap.

## Fix

The call checks, closes the source's connections in the catalog, commits a `Release` of the source on every disk, and checks again. The destination is still held, and the logs can no
longer change. If a write has slipped in and libvirt does not say that the guest has left, the migration is aborted. The source is fenced by then, so its next
connection gives the disks new generations (W195). A source that has yielded needs none of this.

| Option | Why not |
| --- | --- |
| Wait for the source's `Yield` | A dead host's idle VM could not be moved. |
| A `Switch` on condition that nothing was written | It sees only the lead's log, and needs version 20. |
| A fence that can be lifted again | It needs version 20, and a new state in the agent, for a guest whose last disk is being taken away. |

## Tests

`a_write_during_the_end_of_the_sources_last_connection_keeps_the_destination_out`, also with the call cut short after the fence.

## Cost

One more commit in the catalog and in each log, and one more read of each. No format changes.
If the controller dies between the fence and the switch, and the catalog is then lost too, a rebuild finds those disks detached. No write is lost, but they must be connected again.

## What a tester of the fix found

It held in 767 random races. Killing the controller gave H181, and repeating the destination's call gave W195.
