# W457: a reinstalled node left its rack

## Status

Fixed.

## How it showed

A node's system was installed afresh, and it joined with the command that `invite --again` prints. It became a rack of its own, and new volumes got two replicas in one real rack. It would also have been rebuilt onto its system disk.

## Cause

`join` wrote a config of defaults whenever it found none.

## Fix

The answer to a join has the node's former rack, cores, port and drives, and `join` keeps them unless an option says otherwise.

It starts the node only if that had the default drive. Other drives are written into the config, and the node is left stopped.
To start it on them was rejected: a fresh system lacks their mounts and the unit's permissions, and a bare mount point is the system disk again.
Only reports carry the drives, so a controller that has restarted since can't tell. The node is then left stopped too, which needs no new format.

## Beside it

A join under a running node's name went on if the check that the node can stop timed out, or found a clone or a remnant that needs it. That was found by reading. Such a join is now refused, or gets 503 and resumes the check.

## Tests

`a_reinstalled_node_keeps_its_rack_and_cores_and_never_falls_back_on_the_systems_disk`.

## What a tester found

A node that was installed afresh kept its rack and cores, also when the controller had restarted in between. It was then left stopped, with a note on its drives.
