# H17: a node that restarted while another was down waited for a controller

## Status

Fixed by [whole rebuilds](../whole-rebuilds.md).

## How it showed

With one node and the controllers down, a restart of a second node stopped their volumes. If the catalog was lost instead, its rebuild was refused, since those volumes had no majority.

## Cause

A restarted disk needed two witnesses, and an empty catalog is none.

## Fix

[A bookmark](L1-old-disks.md) proves that the disk has lost nothing. The node still gives its witnesses 3 s to bring news of a salvage, and then goes on.
After a reboot it waits for the absent node or an operator, whose word needs no catalog.

In one of the cases the absent node waits for a write-off, and so can't answer the rebuild. It now lists its volumes in its request. The leader may approve that if the rebuild was complete, and each of
them is placed there and whole elsewhere. 
Two cases still need the drive, or an operator's word, since the node may have a volume's only copy, of which the rebuilt catalog knows nothing. One holds a salvaged volume. The other lacks the drive with a shard's log.
We tried taking an empty drive in that place for a destroyed one. That [lost a last copy](L44-a-partial-list.md), and was undone. 
**Why the present records can't do.** Take two runs. In both, the catalog is rebuilt without this node, which then starts with an empty folder in the place of a log's drive. In one, the drive is destroyed, and all of its volumes are whole elsewhere.
In the other it is only not mounted, and has the last copy of a volume whose other two nodes were emptied before the catalog was lost. That volume is then named nowhere but on that drive. So every process sees the same in both runs, and must wait in the first or lose the volume in the second.

**What is left to try** is a fourth record: a list of the node's volumes in its `data` folder. It would have to be flushed before each new replica answers anyone, or a volume could be missing from it. That puts a second file system in the path of each creation and move,
where a full or hung one would stop them, and it helps only if that folder is on another drive. It was not built: a mistake in it loses a last copy, and the wait that it saves ends with one command.

## Tests

`a_node_that_restarts_while_another_is_down_needs_no_controller`, which was ignored; and `a_restart_beside_a_dead_node_needs_no_controller` and `a_node_that_waits_for_a_write_off_through_a_rebuild_gets_it` on real processes.
`a_node_that_has_lost_its_log_and_missed_a_rebuild_gets_its_write_off` is expected to fail.

## Cost

Two replicas from before a salvage that restart with no reboot, and reach neither a controller nor the salvaged copy, now serve a VM that is cut off with them after those 3 s.
Two that had never stopped always did (W13).

## Review

The restart was reviewed by reading, with [L1](L1-old-disks.md#review). It waits only if the run before it was still in doubt, or left no bookmark of its disk.
The write-off after a rebuild was only read: a list counts only from a whole log, and each volume on it must pass the usual check. Nothing was found.

A tester found that the list from a node with empty drives is taken after a rebuild even if none of its drives is there: that is L44. The rest was read, and nothing more was found.
