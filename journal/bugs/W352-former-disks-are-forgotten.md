# W352: with no record of former disks, a join takes a former machine for its successor

Open. It was found by reading, with [L280](L280-a-former-machine-at-the-same-address.md)'s fix.

## How it shows

As L280, if the catalog has been rebuilt since the successor took the address, or if that was before version 20.

## Cause

The join names its data by an address. Only the node's row says that two machines have had it, and a rebuild drops that.

## A fix to try

Have the node keep its disks' ids where `join` can read them. Skip the checks only if they are those in the row. That would also end L280's cost.

## Tests

`a_rebuilt_catalog_tells_a_former_machine_from_its_successor_at_the_same_address`, expected to fail.
