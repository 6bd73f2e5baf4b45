# W255: a repeated detach of an old record was confirmed without its fence

## How it showed

It was read in the driver while fixing [H146](H146-an-unfinished-unplug-pins-a-vm.md), and a test confirmed it. With two of a volume's nodes down, the first deletion failed and the second succeeded.

## Cause

The first call had removed the connection. The record names none, so the second found nothing to delete, and never asked Baton.

## Fix

It then deletes a name that does not exist, which completes the volume's leaving or fails. That costs one call.

## Tests

`test_a_repeated_detach_of_an_old_record_waits_for_its_fence`.
