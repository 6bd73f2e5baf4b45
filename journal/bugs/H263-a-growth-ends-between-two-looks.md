# H263: a growth that ended as a migration began left the guest paused

A tester of the fix of H262 found it.

## How it showed

Both commands exited with 0, and the guest stayed paused at its destination (O11).

## Cause

The growth resumed the guest between the script's look at its state and its look for the growth's note. The pause passed for an operator's.

## Fix

The script reads a paused guest's state again once it has found no note.

## Tests

`a_guest_whose_growth_ends_as_the_script_looks_runs_at_its_destination`.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
