# T172: a voter that missed a demotion holds up a reboot

## Status

Open. Seen only in simulation, with no loss and no wrong answer.

## How it showed

A sweep of new seeds failed 9115211 and 9116390 with "a move has not ended". A move's source was demoted while one voter was behind, and went down before it was removed.
The other two voters rebooted before that one had caught up. All three voters then ran and answered each other, but the volume stayed down (B7).

## Cause

A demoted member that is silent may still lead. So a replica in doubt waits until every other voter has applied the demotion (`voters().all(knows)` in `Doubt::weigh`).
The voter that is behind lacks that entry, and only a target can send it. No target can be elected while the other two are in doubt.

Both report the wait. It ends when the source returns, or at `baton node trust-disks`.

## What a fix needs

The voter that is behind must learn the members from an answer, or a majority that knows must be enough.
Neither was tried, since a mistake there [loses writes](L1-old-disks.md).

## Tests

`a_reboot_waits_for_no_demoted_source_though_a_voter_has_missed_the_demotion` is expected to fail. `a_reboot_waits_for_no_demoted_source` passes, with no voter behind.
`a_reboot_beside_a_voter_that_has_missed_a_demotion_ends_with_the_source_or_an_operators_word` shows both remedies.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
