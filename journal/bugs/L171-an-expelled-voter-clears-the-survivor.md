# L171: an expelled voter clears the survivor that has forgotten the expulsion

## Status

Open. No fix is possible while a reboot needs no controller.

## How it showed

In the simulator, beside [L170](L170-an-expelled-target-cleared-an-old-disk.md). It has not been run on real processes.

One of two voters is expelled while it is only cut off, and the other goes on with the demoted member. That survivor's disk then goes back to before the expulsion, and so forgets the revocation.
It meets the expelled node, and no controller or other node, any of which would tell it. The two serve the volume without the later writes.

## Cause

The two are in every byte as they would be had nobody been expelled, and the survivor merely rebooted. They must then go on with no controller, and without the demoted member ([demotion](../demotion.md)).
No message from before can tell them apart: the expelled node was cut off, and the survivor has forgotten it.

Asking for a controller's word, as for [L85](L85-an-old-disk-that-nobody-remembers.md), would end it. Every reboot beside an absent node would then hold its I/O until a controller runs.

## Tests

`an_expelled_voter_does_not_clear_the_survivor_that_has_forgotten_the_expulsion`.
