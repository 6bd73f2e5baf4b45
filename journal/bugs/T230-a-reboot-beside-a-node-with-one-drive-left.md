# T230: a reboot waits for the write-off of a node that has one drive left

## Status

Open. Seen only in simulation, with no loss and no wrong answer.

## How it showed

Seed 1400011776 failed once other changes had reshuffled it. Three of a node's four drives died within 0.6 s, while a volume's other two voters were in doubt after reboots. Requests waited for just over 10 s (B7), and then went on with no operator.

## Cause

A shard answers a doubt only after a flush. A log leaves a dead drive at once, but its root must then be on two of three or more drives, and only one worked. So the shard flushed nothing until the write-off, which is asked for after 10 s.
It is what is left of that case in [H27](H27-a-power-cut-that-kills-a-drive.md). On real nodes the write-off also waits for the other copies to be read.

## Fix

None was built. A shard that can't flush could answer as [a node that can't start](../answering-while-down.md) does: with what it has flushed, once the catalog has a mark of the asker's run. That would also end the first 30 s of [T165](T165-a-dead-drive-keeps-its-vote.md).

## Tests

`a_reboot_waits_for_no_write_off_beside_a_node_that_has_one_drive_left` is expected to fail.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
