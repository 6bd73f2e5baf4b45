# L1190: a revocation counts on a dead drive

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A node's dead drive was replaced by a blank one, and the node waited for its write-off. A second node of the same volume was then revoked, with no flag. The volume stopped until it was salvaged, though its third copy was whole. 0.4.0 has it too. At version 20 that wait lasts until an operator acts, since L925's fix.

## Cause

`Judge::keeps_a_quorum` (`control/src/nodes/judge.rs`) counts a member that has not answered, if the roster still lists its disk. It never looks at the write-offs that wait.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Take no running voter while the quorum that is left needs a node that is down. That would cure H1191 too.

## Test

The case [`revocation_counts_a_dead_drive`](../../crates/baton/tests/cases/revocation_counts_a_dead_drive.sh) is expected to fail.
