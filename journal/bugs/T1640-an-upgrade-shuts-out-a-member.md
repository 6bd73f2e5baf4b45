# T1640: an upgrade from 0.4.0 shuts out a running member

## Status

Open. It came with the fix of [K41](K41-a-revoked-controller-returns-under-another-name.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

Under 0.4.0 a controller had been revoked, and a host mended with `cert issue`. Once two nodes of three were upgraded, its VM's I/O stopped. It did so too if that revocation was in advance, and the authority had since been replaced.

## Cause

Members with other keys are looked for only at the revocation, and an upgrade begins to enforce the roster with no such check. 0.4.0 leaves a controller that was revoked in advance looking as if it might hold the authority's key, even after a replacement (`proto/src/roster.rs`).

## Fix

None was built. The roster could bind only from version 22, and finalising be refused while a member runs with another key. The changelog has an upgrade step meanwhile.

## Tests

None yet. Only the tester's script shows it.
