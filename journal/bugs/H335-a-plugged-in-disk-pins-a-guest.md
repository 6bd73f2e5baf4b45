# H335: a guest with a disk that its definition lacks could not be moved

A tester of libvirt found it. 0.2.0 has it.

## How it showed

After a plain `virsh attach-device`, the script said that the domain does not use that socket, and exited with 1 (D19).

## Cause

It demanded every socket of the saved definition too.

## Fix

It demands them of the running guest alone, before it begins a migration, and replaces those that the definition has.

## Tests

`a_guest_moves_with_a_disk_that_its_definition_lacks_but_not_with_one_that_would_be_swapped`.

## Cost

None.

## What a tester of the fix found

Only the first case was run again. It passes.
