# H1191: a revocation counted on a node that rebooted

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One of a volume's nodes lost power, and within 30 s a second was revoked with no flag. The first booted with its disk intact. Two whole copies ran, and I/O was held until `node trust-disks`. No data was lost. 0.4.0 has it too.

## Cause

`Judge::keeps_a_quorum` counted a voter that is down as sure to vote again. After a reboot it must first check with each other voter, and the revoked one never answers.

## Fix

That of [L1270](L1270-a-revocation-just-after-a-write-off.md): only the members that answer count, and none may be in doubt.

## What it cost

See [L1270](L1270-a-revocation-just-after-a-write-off.md).

## Tests

`a_revocation_does_not_count_on_the_vote_of_a_node_that_is_down`, and the case [`revocation_counts_a_node_that_reboots`](../../crates/baton/tests/cases/revocation_counts_a_node_that_reboots.sh).
