# H61: a rebuild waits for a volume that waits for the catalog

## Status

Fixed by [whole rebuilds](../whole-rebuilds.md).

## How it showed

The outside check lost the catalog, emptied one node's disk and rebooted another. With every node up, I/O was held and the rebuild got 503: "Absent: none. Bring those nodes back".
With `--accept-incomplete` everything healed, and nothing was lost.

## Cause

A rebooted replica beside an emptied one goes on only once the catalog has had its chance to condemn its disk ([L1](L1-old-disks.md)). A lost catalog is no witness, and a complete rebuild needs that volume's majority.

## What was done

The error no longer asks for absent nodes when there are none. It names this cause, and the way on.

The wait stays. To end it, either the lost catalog would vouch for the disk, or the rebuild would go on by itself and then vouch. Both drop the check that the lost marks stood for, and nobody would be told.
`a_controller_that_has_lost_its_catalog_vouches_for_no_disk_beside_one_that_is_emptied` forbids the first. Neither was built. A rebuild that compares all nodes' copies might clear the disk safely, but that needs an argument as careful as L1's.

## Tests

`a_rebuild_that_all_have_answered_does_not_ask_for_absent_nodes`. Expected to fail: `a_rebuild_beside_a_reboot_and_an_empty_disk_needs_no_operators_word`.

## Cost

None.

## Review

A tester reran the outside check's case. The rebuild is refused, as the known issue says, with the new advice, and `--accept-incomplete` goes on. Status then still says to rebuild "when the absent nodes are back", though none is absent. The error also lacks the README's condition that the rebooted node's disk is not from a backup.
