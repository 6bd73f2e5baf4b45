# H160: a volume hangs when both of its followers fill at once

## How it showed

A tester who recorded clients' requests filled two nodes of 200 MiB, beside a larger third. A write had no answer in 213 s, nor had a later read or trim of that disk.
Short tries on nodes of 1 and 2 GiB did not show it. In the simulator both followers are `Exhausted`, and stay so.

## Cause

A target logs writes by its peers' last heartbeats, and nothing reserves room for them. A follower that is `Exhausted` drops the next write and all behind it (`drop_if_full`).
The entry can then neither commit nor be refused.

## Fix

A target whose log has waited for a second, behind a write that only exhausted followers could commit, [withdraws it](../withdrawn-writes.md) and ends its epoch. The host sends it again, and gets ENOSPC.

A test with restarts found a second cause. Unapplied entries held the last slabs of a follower that was only `Scarce`. It took no write until they were applied, and they were not committed until it took one.
A store that has been blocked in that way for a second now says that it is exhausted.

## Tests

Three tests in `full_followers.rs` fail without the fix: with both followers full, with all nodes restarted besides, and with one follower full and the other dead.
The tester's case passed three times in three, and so did its control, once.

## Cost

No format or message has changed. Each withdrawal costs an election.

Two waits stay, since each guards a write: [H215](H215-reboot-beside-full-followers.md) and [H216](H216-restart-beside-a-full-and-a-dead-follower.md).
