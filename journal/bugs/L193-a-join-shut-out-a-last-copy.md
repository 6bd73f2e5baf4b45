# L193: giving a node's name to another machine shut out a last copy

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

With n3 down, `invite n1 --again` and `join` on an empty machine exited with 0, and a served volume stopped. The same held for the last copy of a write. Nothing said that the old machine could return.

## Cause

A join under a node's name gives up its disks as a revocation does, but never asked `Losses::without`.

## Fix

A join with a new key asks it, and also whether the node can stop, if that runs. Otherwise it is refused without `--accept-data-loss`. The invitation names the volumes first.
Mending lost credentials needs no flag: `join` says if its machine has a node's data, and at which address. Both go in the query, which an older controller ignores.

`status` says that a replaced machine can join again, and a salvage's plan names the nodes whose former disks may have more.

## Tests

`last_copies::the_name_of_a_node_with_a_last_copy_goes_unasked_only_to_the_machine_that_has_its_data`.

## Cost

Replacing a dead machine needs the flag wherever revoking it would. No stored format changes.

## What a tester of the fix found

A join that would stop a volume is refused, but so is its undoing (H246). The check is not repeated when the machine connects ([H303](H303-a-machine-starts-long-after-its-join.md)).
