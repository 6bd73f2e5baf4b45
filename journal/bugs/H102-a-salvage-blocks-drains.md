# H102: after a salvage, its nodes could not be drained

A tester of the operator's tools found it in 0.2.0. This file is about drains; [backups stopped](H102-backups-stop-after-a-salvage.md) for a like reason.

## How it showed

After a salvage, `node drain` and `node undrain` failed for each of the old volume's nodes, though `status` listed nothing as degraded.

## Cause

A volume that a salvage has replaced, and that has no target, is meant to hold up nothing. But the nodes' list of what they may hold still has it, as write-offs need. Drains took that list, and asked each volume for a majority.

## Fix

Drains, `can-stop` and undrains pass over such a volume. A node is still needed while it has a remnant that a salvaged volume, a clone or an export reads, and the refusal says so.

## Tests

`salvage::the_old_volume_holds_up_a_drain_only_while_its_remnant_is_read`.

## Cost

None.

## What a tester of the fix found

Drains work after a salvage. Once the old volume has a majority again, its remnant is unguarded (W216).
