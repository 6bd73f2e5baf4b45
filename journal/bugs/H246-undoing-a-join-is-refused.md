# H246: undoing a join is refused, with a false warning of loss

It came with [L193](L193-a-join-shut-out-a-last-copy.md)'s fix, which stays, since that bug shut out a last copy.

## How it showed

A tester of the fixes found it. With n3 down, n1's name went to an empty machine at another address, and a volume stopped.
The old machine's `join` was refused, since the empty one "may have the last copy". With `--accept-data-loss`, the volume went on with all its data.

## Cause

`Losses::without` goes by the node's name. It judges a node that lacks its voter as if it were down, since that disk may be out of its bay. Here the disk is in the machine that asks to join, but nothing records which machine had which disk.

## Fix

A node's row records which disks it had at which former address. For a join with that address's data, a volume is exempt if its voter on the node is still the one on such a disk.
The witness is another voter that is whole, out of doubt, and at the catalog's placement. The present machine could have got a vote only through that one's log.

Two simpler rules were rejected. To believe the present machine that it has no copy reopens [L161](L161-a-revocation-trusted-an-empty-disk.md). To excuse any machine with some of the node's data reopens L193.

## Tests

`a_machine_takes_its_name_back_unasked_from_one_that_never_had_a_copy` and `a_machine_does_not_take_its_name_back_unasked_from_one_that_has_a_last_copy`.

## Cost

One field in the node's row. An older controller or a rebuild of the catalog drops it, and the join then needs the flag again.
The join needs a majority of the nodes, so with another node down the empty machine must still run.
