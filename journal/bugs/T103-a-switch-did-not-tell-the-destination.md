# T103: a switch of a locked lead did not tell the destination

A tester of the fix of K22 found it.

## How it showed

With two disks, a held write waited for up to 940 ms after `switch`. In 0.2.0 it was 8 ms.

## Cause

A locked lead's switch has a new outcome, which the target did not take for a success. The agent learnt of it only by asking.

## Fix

The target tells the destination after either outcome.

## Tests

`a_destination_of_several_disks_is_told_of_a_controllers_switch`. A scenario that timed the write passed without the fix too, and was dropped.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
