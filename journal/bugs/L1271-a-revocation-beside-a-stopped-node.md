# L1271: a revocation counted on a stopped node that had a blank drive

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L1190. Release 0.4.0 has it too.

## How it showed

A node started with a blank drive, asked for its write-off, and was stopped. A second node of the volume was revoked 4 s later with no flag. The volume stopped until it was salvaged.

## Cause

A controller forgets a request for a write-off after three missed reports, and then counted that node's vote again.

## Fix

That of [L1270](L1270-a-revocation-just-after-a-write-off.md): only the members that answer count.

## What it cost

See [L1270](L1270-a-revocation-just-after-a-write-off.md).

## Tests

`a_revocation_does_not_count_on_the_vote_of_a_node_that_is_down`, and the case [`revocation_beside_a_stopped_asker`](../../crates/baton/tests/cases/revocation_beside_a_stopped_asker.sh).
