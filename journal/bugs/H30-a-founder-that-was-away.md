# H30: a node that missed a volume's creation made no majority, though it had only restarted

## How it showed

A tester found it. A node was down while the controller restarted and a volume was created. It returned, with no reboot, as a second node died. I/O waited, and `status` blamed a reboot.

## Cause

A founder begins [in doubt](L1-old-disks.md) unless the volume's state names a run of it since its last reboot. The controller took that run from the reports in its memory, and had none.

## Fix

It then takes the run from the catalog's mark of that disk. A mark that is too old errs on the side of doubt.

## Tests

`a_restarted_node_that_missed_a_creation_makes_a_majority`.

## Cost

One read of the catalog for each such founder. A node that ran for under two seconds after its reboot may have no mark yet, and still waits.

## Review

A tester ran the first script again, and the write took 0.1 s. By reading, the mark is of a run from before the volume existed, and one that is too old only adds doubt. Nothing was found.
