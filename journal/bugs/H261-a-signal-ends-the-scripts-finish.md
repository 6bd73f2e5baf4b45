# H261: a signal to the migration script's group ended its `finish`

## How it showed

It was a lead from the review of 0.2.0, and a test confirmed it. The script got SIGTERM while it waited for a controller. It ended with 3, and left the migration open.

## Cause

The script outlives such signals, but its children don't. It took a `finish` or an `abort` that was killed for one that was refused.

## Fix

Both run with those signals ignored. Each still ends by its own timeout.

## Tests

`a_signal_to_the_scripts_group_does_not_end_its_finish`.

## What a tester of the fix found

Repeated signals to the group all ended with a finished migration.
