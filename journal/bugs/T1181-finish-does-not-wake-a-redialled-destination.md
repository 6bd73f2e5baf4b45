# T1181: `switch` and `finish` don't wake a redialled vhost-user destination

## Status

Fixed, unless the controller can't reach that agent. There was no time for that rest. The bug came with the fix of [L917](L917-a-paused-destination-takes-the-disks.md), and was in no release.

## Who found it

An independent tester.

## How it showed

The destination's relay was killed during a migration with `--no-hold-writes`. After `finish` had answered, the running guest's write waited 3.4 to 3.9 s more.
If the controller died in that time, the write was still waiting after 20 s.

## Cause

A redialled destination withholds its writes until its agent hears that it owns the disks. The controller said so at once only if the migration had a hold. Otherwise the agent heard at the reconciler's next round.

## Fix

Before it answers `switch` or `finish`, the controller also tells each vhost-user destination.

An agent that the controller can't reach just then still hears only from a later round. To have it ask the lead volume instead would end that wait too, and has not been tried.

## What it cost

For vhost-user disks, those two calls take one more round trip and one save by the agent. They wait a few seconds for an agent that is connected but silent, as they do in a held migration.

## Tests

`a_destination_that_has_dialled_again_needs_no_controller_once_a_step_has_been_answered`, and the case [`finish_does_not_wake_the_guest`](../../crates/baton/tests/cases/finish_does_not_wake_the_guest.sh).

`nor_does_it_if_its_agent_was_away_during_that_step` shows the rest, and is marked.
