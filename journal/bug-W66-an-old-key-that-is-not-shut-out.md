# W66: an old key that is not shut out (open)

## How it showed

A replaced machine is let in, as in [W54 and H40](bug-W54-H40-a-replaced-machine-returns.md). A tester of that fix found the first way, and its author the others, by reading.

1. Only one node had heard of the shut-out, and a rebuild went without it. That ends with the rebuild that its return calls for.
2. The old key was lost with the catalog before the join.
3. The catalog was lost between the join and the new key's first connection.
4. Nodes that were down for the shut-out are cut off from all who know.

## Cause

Members list the keys that are wrong, and not the one that is right. In each case, those who decide have no record of the old key.

## What was tried

For 2, the next other key to connect was taken for the lost one. That shut out rightful keys for good ([H54](bug-H54-the-rightful-machine-is-locked-out.md)), and was taken out.

These were weighed, and not built:

- **Give nothing to a key that differs from the catalog's.** The rightful machine has such a key after an abandoned join, after `baton cert issue`, and in a catalog from a backup.
- **Take a key for the lost one only if its certificate is older than the join.** It would mend 2, and needs the join's time in the catalog.
- **Admit the successor only once a majority has saved the shut-out.** It would mend 1 and 4. But no machine could be replaced while two nodes are down, and nodes can be asked only about names.

## Tests

Four in `replaced_machines.rs`, one for each way, marked as expected to fail.

## Review

Not yet reviewed.
