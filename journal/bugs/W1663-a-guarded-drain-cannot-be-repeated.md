# W1663: a guarded drain with a window can't be repeated, and a rack's undrain stops no late drain

## Status

Open. The first came with the fix of [L909](L909-a-late-schedule-prunes-backups.md), and is in no release. 0.4.0 has no guard for drains, so it takes a late one too.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A drain with `if_revision` and a window got 200, and its repeat 409 `changed`, though the node was drained. A rack's drain that was delayed succeeded after a `rack undrain`.

## Cause

`is_repeat` (`control/src/nodes/modes.rs`) excludes any window. `DomainDrains::undrain` draws no revision if no node is draining. Zones share that code.

## Fix

None was built. A repeat could succeed if each node has such a window, and an undrain could always draw a revision.

## Tests

The case [`guarded_drain_cannot_be_repeated`](../../crates/baton/tests/cases/guarded_drain_cannot_be_repeated.sh) is expected to fail.
