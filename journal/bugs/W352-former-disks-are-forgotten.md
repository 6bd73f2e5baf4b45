# W352: with no record of former disks, a join took a former machine for its successor

## How it showed

It was found by reading, with [L280](L280-a-former-machine-at-the-same-address.md)'s fix. It showed as L280 did, if the catalog had been rebuilt since the successor took the address, or if that was before version 20.

## Cause

The join named its data by an address. Only the node's row said that two machines had had it, and a rebuild drops that.

## Fix

A node copies the id that its first shard reports to the file `disk-id` in `data`, and `join` sends that. The checks are skipped only if both the address and the id are those in the node's row.
Earlier releases overlook the file and the parameter. So it is written before finalising too, when a machine may be replaced as well.

The test then still failed in 4 runs of 12, for a second cause. Just after a rebuild a node counts as down until its next report, so the join did not ask whether it could stop. A node that is connected now counts as running.

## Tests

`a_rebuilt_catalog_tells_a_former_machine_from_its_successor_at_the_same_address`. `the_name_of_a_node_with_a_last_copy_goes_unasked_only_to_the_machine_that_has_its_data` shows that the node's own machine is still spared.

## Cost

A machine without the file is checked like another when it joins with a new key. That is one whose node last ran 0.2.0, or whose `data` has been full ever since.
While a volume can't do without it, that needs `--accept-data-loss`, though nothing is lost.

## What a tester of the fix found

A node's own machine joined again, through old and new controllers. A former machine's join was not tried.
