# L450: a detach that meets a handover drops a guest's last writes

## Status

Fixed. No release had it.

## How it showed

A tester of [handovers](../handover.md) found it, once in 352 detaches under a load of restarts. A client had sent writes and disconnected in order. Its VM was detached with 204, and the writes were missing (D17).
With a limit of 2 IOPS, and a detach that is timed to the restart, 1 write of 40 landed, five times of five. Without the restart all did.

## Cause

A detach waits for such writes for as long as the agent lives. The controller took a closed connection for the agent's death, and fenced at once.
A handover closes that connection too, for 20 to 200 ms, but the successor has the writes.

## Fix

For 3 s after a host has hung up, a detach waits for it to dial again, and then asks anew. The limit of 20 s stands.

| Option | Verdict |
| --- | --- |
| Count the host as up for that time | Not built. `status` and every other call would be slow to see a crash |
| Have the agent say that it is handing over | Not built. It needs a new message, and a controller that has just become its gateway may not get it |
| Wait for every host that is down | Not built. Each detach from a dead host would take 3 s |

## Tests

`a_detach_waits_for_the_writes_that_a_successor_has_taken_over` fails without the fix.

## Cost

A detach within 3 s of an agent's crash waits for the rest of that time. A successor that takes longer still loses the writes, as a silent agent does.

## What a tester found

No write was missing in 40 tries on real processes: a detach or an unplug within 30 ms of a handover, with the agent cut off from the nodes for 5 s, with twelve handovers in a row, and with the controller killed meanwhile.
