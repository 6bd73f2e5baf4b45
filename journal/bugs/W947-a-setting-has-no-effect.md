# W947: a setting is ignored, and a removal counts a revoked node

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`migration_memory_s` was raised through the API, and migrations were forgotten as before. Of four nodes one was revoked, and the removal of another was accepted.

## Cause

The leader read the setting once. The count of the nodes that stay left out only those being removed.

## Fix

The setting is read in each round, and again before anything is forgotten. Revoked nodes are not counted.

## What it cost

Nothing.

## Tests

`a_change_of_the_memory_takes_effect_without_a_restart` and `a_revoked_node_is_not_counted_among_the_three_that_a_removal_must_leave`.
