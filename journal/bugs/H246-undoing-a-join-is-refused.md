# H246: undoing a join is refused, with a false warning of loss

This bug is open. It came with [L193](L193-a-join-shut-out-a-last-copy.md)'s fix, which stays, since that bug shut out a last copy.

## How it showed

A tester of the fixes found it. With n3 down, n1's name went to an empty machine at another address, and a volume stopped.
The old machine's `join` was refused, since the empty one "may have the last copy". With `--accept-data-loss`, the volume went on with all its data.

## Cause

`Losses::without` goes by the node's name. It judges a node that lacks its voter as if it were down, since that disk may be out of its bay. Here the disk is in the machine that asks to join, but nothing records which machine had which disk.

## Options

None was tried.

- Believe the present machine that it has no copy. That reopens [L161](L161-a-revocation-trusted-an-empty-disk.md): it may have voted with a disk that is now out of its bay.
- Excuse any machine that has some data of the node's. One that was replaced long ago could then shut out a last copy, as in L193.
- Keep the former address in the node's row until a disk changes again, and believe "no copy" only for a join with that address's data. This seems sound, and needs a new stored field.

## Tests

`last_copies::a_machine_takes_its_name_back_unasked_from_one_that_never_had_a_copy`.
