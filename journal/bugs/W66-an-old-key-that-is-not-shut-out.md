# W66: an old key that is not shut out

## Status

Fixed by [the roster](../roster.md).

## How it showed

A replaced machine is let in, as in [W54 and H40](W54-H40-a-replaced-machine-returns.md). A tester of that fix found the first way, and its author the others, by reading.

1. Only one node had heard of the shut-out, and a rebuild went without it. That ends with the rebuild that its return calls for.
2. The old key was lost with the catalog before the join.
3. The catalog was lost between the join and the new key's first connection.
4. Nodes that were down for the shut-out are cut off from all who know.

## Cause

Members list the keys that are wrong, and not the one that is right. In each case, those who decide have no record of the old key.

## What was tried

For 2, the next other key to connect was taken for the lost one. That shut out rightful keys for good ([H54](H54-the-rightful-machine-is-locked-out.md)), and was taken out.

These were weighed, and not built:

- **Give nothing to a key that differs from the catalog's.** The rightful machine has such a key after an abandoned join, after `baton cert issue`, and in a catalog from a backup.
- **Take a key for the lost one only if its certificate is older than the join.** It would mend 2, and needs the join's time in the catalog.
  A certificate does not even tell its age: all are valid from 1970, so that no clock can bar a member.
- **Admit the successor only once a majority has saved the shut-out.** It would mend 1 and 4. But no machine could be replaced while two nodes are down, and nodes can be asked only about names.
  It would also have to hold back every call and audit that gives a host an export, and not just its admission. The row of the succession goes with the shut-out, so nothing records that a wait is owed.

A second reading, after [K20](K20-a-revocation-that-no-node-had.md) was closed by answering 503, found no such way out here: the shut-out has no caller to answer.
In 2 and 3 the controller sees a key other than the catalog's, exactly as it does for the rightful machine in `a_later_key_is_not_taken_…`. In 4 the nodes see just what they would if there had been no join.
So each needs a new record, on the nodes or in the certificate, or a new wait. A wrong guess locks out the rightful machine for good, which is worse than this bug.

## Tests

Four in `replaced_machines.rs`, one for each way, marked as expected to fail.

## Review

A tester ran the four marked tests. Each fails with "the old machine is let in", and stages one of the four ways. The first three show that the old host is admitted, and not the EPERM that follows; the fourth that its write is acknowledged. Their check passes in the test where the shut-out is known. None has a replaced node.
