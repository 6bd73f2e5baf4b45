# L37: an incomplete rebuild forgot a salvage

**Status:** ended by [A salvage makes a new volume](../salvage-makes-a-new-volume.md).

## How it showed

A volume had been salvaged, and had healed on other nodes. The catalog was rebuilt while those were down, and while two replicas from before the salvage were up.
A VM read the old data. If the volume had been deleted, the old history showed no snapshot to keep it for, and it was erased. A tester found it with a backup of the catalog.
The author found that an empty catalog does the same.

## Cause

A rebuild counted a volume's salvages only from the copies that it found. It dropped the old catalog's count, and did not ask the other nodes for theirs.

## Fix

No salvage is ever undone, so the highest count wins: a copy's, a node's or the old catalog's. A target of an earlier history confirms nothing, and its owner is not recovered.
The count is kept even for a volume that is left out. A controller tells nodes of the salvages in its catalog even while that is old.

Each node keeps the counts in its directory's file. If the catalog is lost, and every node that has been up since the salvage is away, nothing in reach knows of it.
The old history is then served until one of them returns, as in W13.
**That part is open, and no fix is possible:** what is in reach is then the same, byte for byte, as if there had been no salvage. If the volume had yet to heal, that can be one node, and the rebuild then asks for no flag.
A host that still exports the volume is a witness, since [L55](L55-a-complete-rebuild-forgets-a-salvage.md). To wait for every node would make each rebuild after a node's death incomplete, and the operator could only accept that.
Expected to fail: `a_rebuild_of_an_empty_catalog_serves_no_history_that_only_absent_nodes_know_to_be_over`.

## Tests

`a_rebuild_from_a_backup_erases_no_snapshot…`, `a_rebuild_of_an_empty_catalog_serves_no_history…` and `a_salvage_that_no_copy_shows…`.

## Cost

A new command in version 18, and a few bytes on each node for each volume that was ever salvaged.

## Review

A tester ran the first script again, in both forms. The catalog was also rebuilt beside the old replicas while the new ones, cut off from the controller, served a VM. It was empty, or from before or after the salvage. The old history was never served, the VM saw no error, and the next rebuild found its attachment and both snapshots. Such a rebuild drops the owner, so a salvage at that point asks for no `--others-are-stopped` (W42).
