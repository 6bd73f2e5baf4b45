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

The controller asks the target of each such volume for its state, which a target gives only if a majority confirms it. The volume is served if its voters make a majority without those in doubt and those whose drives hang (`control/src/nodes/bypassed_doubts.rs`).

The proposal was to go by any target that serves. But a target counts a rebooted replica towards its majority, so held volumes would have passed for served.
A first fix went by whom the two shards' reports miss. That still called a volume held when both missed some fourth node, and it caused [W1546](W1546-status-calls-held-volumes-served.md).

## What it cost

One request each second for each such volume. While any is held, `status` takes 250 ms longer.

## Tests

`a_rebooted_replica_holds_up_its_volume_unless_the_target_has_shown_otherwise`, and the case `status_calls_served_volumes_held`.
