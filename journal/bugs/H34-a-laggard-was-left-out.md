# H34: an operator's word left out a rebooted laggard

## How it showed

The simulator's seed 920000361 found it. Two voters rebooted while the third was away, and one had never heard of the other. `baton node trust-disks` had to be given twice.

## Cause

The laggard asked only the members that it knew of. It found no majority among those, and so did not report that it waited. The other's questions did not count as speaking to it.

## Fix

A replica in doubt also asks whoever asks it.

## Tests

That seed.

## Cost

None.

## Review

By reading only. A caller is only asked, once more for each new one, and its answer can only hold a replica back. Messages of an earlier history are dropped before they get there. Nothing was found.
