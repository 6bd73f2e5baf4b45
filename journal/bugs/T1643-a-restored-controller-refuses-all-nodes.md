# T1643: a restored controller refuses all nodes, if each has joined again since its backup

## Status

Open. It came with the fix of [K41](K41-a-revoked-controller-returns-under-another-name.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A controller was revoked, and the only other one backed up. Each node got a new key, and the backup was restored. `catalog rebuild`, `catalog trust` and `invite` all failed, and `rebuild --force` advised expelling every node. Attached VMs went on.

## Cause

A controller hears of newer keys only from a node that it already lists (`net/src/endpoint/allowlist.rs`).

## Fix

None was built. It could accept, from any node, a roster that its own key has signed.

## Tests

None yet. Only the tester's script shows it.
