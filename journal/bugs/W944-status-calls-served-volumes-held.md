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

Reports say whom a shard misses, but not for which volume. So where both shards miss the same one, the controller looks up in the catalog whether that has a replica.

## What it cost

One read of the catalog each second, and for each `status`, for each volume that has a target and passes for held.

## Tests

`a_rebooted_replica_holds_up_its_volume_only_if_the_other_two_are_apart`, and the case `status_calls_served_volumes_held`.
