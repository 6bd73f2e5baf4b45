# H1191: a revocation counts on a node that reboots

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One of a volume's nodes lost power, and within 30 s a second was revoked with no flag. The first booted with its disk intact. Two whole copies ran, and I/O was held until `node trust-disks`. No data was lost. 0.4.0 has it too.

## Cause

`Judge::keeps_a_quorum` (`control/src/nodes/judge.rs`) counts a voter that is down as sure to vote again. After a reboot it must first check with each other voter, and the revoked one never answers.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Answer 503 while the quorum that is left needs a voter that is down.

## Test

The case [`revocation_counts_a_node_that_reboots`](../../crates/baton/tests/cases/revocation_counts_a_node_that_reboots.sh) is expected to fail.
