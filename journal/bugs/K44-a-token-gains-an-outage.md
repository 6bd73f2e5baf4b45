# K44: a join token gains the time for which no controller ran

**Open.** It is what the fix of K43 leaves. A reviewer of the admitted limits found by reading that it can be fixed in part.

## How it shows

Every controller is down, and returns with its clock set back by as long. A token then outlives its time by that outage.

## Cause

Its age grows only by the wall clock, and by the time for which a controller runs.

## Fix

None was tried. If the machine has not rebooted, its boot's id and `CLOCK_BOOTTIME` show the time. So do the clocks of running nodes.

## Tests

None.
