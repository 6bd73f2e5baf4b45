# W944: status calls served volumes held

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A node rebooted, and could not reach one of its peers. The other two served on. Yet `status` said that I/O was held, and offered `--accept-data-loss`.

## Cause

One replica's wait after a reboot is reported as its volume's (`control/src/members/tally.rs`, `control/src/nodes/doubts.rs`).

## Fix

A volume with one replica in doubt is not held if a target on another shard serves it without that replica. The reports show that: the target misses the rebooted shard, or else reaches the shards that this one misses.

The proposal was to go by any target that serves. But a target counts a rebooted replica towards its majority, so held volumes would have passed for served.

## What it cost

Reports say whom a shard misses, not a volume. So a served volume can still be called held while both shards also miss some fourth node.

## Tests

`a_rebooted_replica_holds_up_its_volume_only_if_the_other_two_are_apart`, and the case `status_calls_served_volumes_held`.
