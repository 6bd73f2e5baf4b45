# W290: a held-up creation brought a deleted volume back

## How it showed

A review of admitted limits found it, in [W75](W75-a-given-up-call-makes-it-again.md). A creation's commit is delayed on its way to the catalog. A repeat makes the volume, another call deletes it, and the first commit then makes an empty one of that name (N11).

## Cause

The commit expected only that the name was free, which it was again.

## Fix

Each deletion changes one of 4,096 stamps, chosen by the name. A transaction that finds a volume's name free depends on that stamp too. Older controllers ignore these keys, so it needs no new version, but their deletions change none.

The other creations were read for the same mistake. An attachment, a connection, a migration and an export each change a row that exists, and rows have stamps. A snapshot that is only recorded is undone. Schedules and standbys change their deposit's row, from version 20 on.

## Tests

`a_creation_that_is_held_up_through_its_repeat_and_a_deletion_makes_nothing`

## Cost

One more read for each creation, and one more key written for each deletion.

## What a tester of the fix found

With a creation's commit held in a proxy before etcd, the deleted volume no longer comes back. Eight clients made 240 creations and deletions at once, and none was refused.
