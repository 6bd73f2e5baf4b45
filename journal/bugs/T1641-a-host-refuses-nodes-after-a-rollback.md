# T1641: after a controller's rollback, an upgraded host refuses each node that joins

## Status

Open. It came with the fix of [K41](K41-a-revoked-controller-returns-under-another-name.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A controller had been revoked in advance. The working controller and a host were upgraded, and the controller was rolled back. Two nodes then joined again, and the host refused both. When the third stopped, I/O stalled beside two sound replicas.

## Cause

The host has saved the whole roster, and enforces it (`net/src/endpoint/allowlist.rs`). No controller or node of 0.4.0 sends it a later one.

## Fix

None was built. The roster could bind only once no rollback is left.

## Tests

None yet. Only the tester's script shows it.
