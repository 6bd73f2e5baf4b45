# H17: a node that restarted while another was down waited for a controller

Partly fixed. The stall and the refused rebuild are gone. A node that missed the rebuild, and has lost the drive with a shard's log, still needs an operator's word for its write-off.

## How it showed

With one node and the controllers down, a restart of a second node stopped their volumes. If the catalog was lost instead, its rebuild was refused, since those volumes had no majority.

## Cause

A restarted disk needed two witnesses, and an empty catalog is none.

## Fix

[A bookmark](bug-L1-old-disks.md) proves that the disk has lost nothing. The node still gives its witnesses 3 s to bring news of a salvage, and then goes on.
After a reboot it waits for the absent node or an operator, whose word needs no catalog.

In one of the cases the absent node waits for a write-off, and so can't answer the rebuild. It now lists its volumes in its request. The leader may approve that if the rebuild was complete, and each of
them is placed there and whole elsewhere. A node that has lost a shard's log can't list them, and one that holds a salvaged volume may have the only copy of its history. Those still need an operator.
A list of its volumes that each node kept outside its drives would let the first of those go on too.

## Tests

`a_node_that_restarts_while_another_is_down_needs_no_controller`, which was ignored; and `a_restart_beside_a_dead_node_needs_no_controller` and `a_node_that_waits_for_a_write_off_through_a_rebuild_gets_it` on real processes.

## Cost

Two replicas from before a salvage that restart with no reboot, and reach neither a controller nor the salvaged copy, now serve a VM that is cut off with them after those 3 s.
Two that had never stopped always did (W13).

## Review

The restart was reviewed by reading, with [L1](bug-L1-old-disks.md#review). It waits only if the run before it was still in doubt, or left no bookmark of its disk.
The write-off after a rebuild was only read: a list counts only from a whole log, and each volume on it must pass the usual check. Nothing was found.
