# W310: a move gave a guest the new volume in place of a salvaged one

It was found by reading, and never seen, while fixing [H341](H341-a-growth-misses-a-renamed-volume.md).

## How it showed

A guest ran on through a salvage of `db`, and the new `db` was added to its attachment. The script moved it, and both of its disks then named the new volume (O11).

## Cause

The guest asks for the old volume by its former name. At the source the two have different sockets, but at a destination all volumes share one, and the exact name wins.

## Fix

The script exits with 1 for such a guest. A destination that is started with the options of `migration show` has the present names.

## Tests

`a_guest_moves_with_a_disk_that_its_definition_lacks_but_not_with_one_that_would_be_swapped`.

## Cost

Such a guest moves only once one of the two volumes is removed from it.

## What a tester of the fix found

A volume that a salvage had renamed grew before and after a move. With both volumes plugged in, each growth reached the right disk, and the move was refused.
