# H800: a test of zones makes volumes for ever

## Status

Fixed. It was the fault of the test.

## How it showed

`older_volumes_are_spread_under_load_once_the_cluster_is_finalised_and_then_outlast_a_zone` takes 7 s. Once it had not ended after 290 s.
That run's folder was kept. Its controller had made 608 volumes, each in about 10 ms, and had been asked for nothing else.

## Cause

The set-up made volumes until one happened to have two replicas in one zone, and had no deadline.

At version 20 a volume goes to a rack and [the next two](../../crates/plan/src/placement.rs), in the order in which the nodes joined.
They had joined as n3, n1, n2, n6, n4, n5, whose zones are z3, z1, z2, z3, z1, z2. Any three in a row were then in three zones. Of the 720 orders, 48 are like that.

## Fix

The first volume is made while z3's nodes are drained, so it can't be in three zones. The other eleven are placed as before.

## Tests

That test. Its assertions are unchanged.
