# L155: an expulsion trusted a rebooted survivor

A tester of membership found it. 0.2.0 has it beside a demoted member, and the fix of [H131](H131-a-learner-could-not-inherit.md) opened it beside a learner.

## How it showed

Both of a volume's voters rebooted, one with a disk that was a moment old, and the other with its disk out of its bay. `node expel` of the second asked for no flag, and an acknowledged write was lost (D9, N5, B2).

## Cause

A replica in doubt counted the heir's answer toward a majority as soon as the other voter showed another disk. So the doubt ended with no word from a disk that had the write, and the survivor reported no risk.

## Fix

Beside a lost disk, the heir counts only once its voter is expelled. Until then the survivor stays in doubt, also across a restart, so the status warns and the command needs `--accept-data-loss`.

## Tests

`spare_replicas::a_rebooted_survivor_says_that_a_voter_with_another_disk_may_have_the_last_copy` in the simulator.

## Cost

The flag is needed even if the rebooted disk has kept everything, and even with `trust_flushes`. No format changes.
