# H160: a volume hangs when both of its followers fill at once

## Status

Open. No fix has been tried.

## How it showed

A tester who recorded clients' requests filled two nodes of 200 MiB, beside a larger third. A write had no answer in 213 s, nor had a later read or trim of that disk.
Short tries on nodes of 1 and 2 GiB did not show it. In the simulator both followers are `Exhausted`, and stay so.

## Cause

A target logs writes by its peers' last heartbeats, and nothing reserves room for them. A follower that is `Exhausted` drops the next write and all behind it (`drop_if_full`).
The entry can then neither commit nor be refused.

## Fix

Untried: bound what all targets have in flight by the follower's margin, or let a target withdraw a write that no majority can take.

## Tests

`writes_that_overfill_both_followers…`, in `full_followers.rs`. With one such follower it passes.
