# W54 and H40: a replaced machine came back, and was let in

## Status

Replaced by [the roster](../roster.md) from version 19 on.

## How it showed

A tester gave a dead machine's name to a new one with `baton invite --again`, and later switched the old one on.
An old host was given the exports, and the running VM got EPERM from then on (W54). An old node and its successor evicted each other without end (H40).

## Cause

Members knew each other by name alone. The catalog had the new key, but used it only to decide whose certificate to renew.

## Fix

A revocation can name one key of a member. It travels as the others do: members save it, shards show it to peers with a controller's signature,
and a rebuild learns it from the nodes. So it holds with no controller up, and after a restore.

- **Old keys are listed, and not the right one.** A member or a catalog with an old list then lets too many in, but never bars the rightful machine.
- **A join only notes the succession.** The earlier keys are shut out when the new one first connects to a controller, before that machine is admitted.
  So a join that is abandoned stops nothing, and its key goes with the next.
- **A key that is shut out can't join.** `baton join` is told so, and makes a new one.
- **After a restore,** a key in the catalog that is shut out gives way to the one that connects.
- A controller whose own key is shut out stops.

## What is left

[W66](W66-an-old-key-that-is-not-shut-out.md).

## Tests

`replaced_machines.rs`.

## Cost

Two tables, and another format for revocations. Each handshake parses a certificate once more. An old node's data can be had again only by joining again.

## Review

A tester reran both first cases, which pass. So do a replacement while the old machine runs, a name that goes back and forth, a forced replacement of the authority between a join and its first connection, a restore with every node up, and a controller that joins again. But a complete rebuild forgets a shut-out that only an absent node had saved, and the old host then fences the owner as before (W66). And the rightful machine can now be locked out in three ways (H54): a controller that is restored from a backup of its earlier key, a key that the nodes have shut out and the catalog has not, and a later key that is taken for one that was lost with the catalog.
