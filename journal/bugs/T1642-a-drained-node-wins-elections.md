# T1642: a drained node wins elections against a sound one that has restarted

## Status

Open. 0.4.0 has it too, less often.

## Who found it

An independent tester, trying to break [the chooser](../chooser.md).

## How it showed

Of three nodes, one was drained and one stopped. The third had all 24 targets, and was killed and started again. In four runs 13, 9, 14 and 14 went to the drained node; under 0.4.0, 5, 4, 5 and 8.

## Cause

`Election::is_favourite` leaves out the last target's node, though that is back and standing. So both candidates take themselves for the favourite, and the lot decides.

## Fix

None was built. The last target should count as a candidate once it has restarted.

## Tests

None yet. Only the tester's script shows it.
