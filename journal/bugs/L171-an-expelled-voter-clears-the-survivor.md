# L171: an expelled voter clears the survivor that has forgotten the expulsion

## Status

Fixed, in every version of the cluster.

## How it showed

In the simulator, beside [L170](L170-an-expelled-target-cleared-an-old-disk.md). It has not been run on real processes.

One of two voters is expelled while it is only cut off, and the other goes on with the demoted member. That survivor's disk then goes back to before the expulsion, and so forgets the revocation.
It meets the expelled node, and no controller or other node, any of which would tell it. The two serve the volume without the later writes.

## Cause

The two are in every byte as they would be had nobody been expelled, and the survivor merely rebooted. They then went on with no controller, and without the demoted member ([demotion](../demotion.md)).
No message from before can tell them apart: the expelled node was cut off, and the survivor has forgotten it.

## Fix

One of only two voters that is in doubt, and does not hear the demoted member, waits until a controller has vouched for its disk. Only then does it begin its second round of questions.
A controller tells a node of all revocations as it connects, so an expelled voter can't answer that round.

It does not ask how far the volume has come, as for [L85](L85-an-old-disk-that-nobody-remembers.md). That answer would have it wait for the demoted member itself.
We first rejected this fix for its cost, and a reviewer objected.

## Tests

`an_expelled_voter_does_not_clear_the_survivor_that_has_forgotten_the_expulsion`, and `a_survivor_needs_no_controller_for_a_restart…`.
Four tests had such a reboot with no controller, and [were changed](../replaced-tests.md).

## Cost

A reboot beside a node that has been away for 30 s holds their shared volumes until a controller answers, or that node returns. It needs no operator, unless the controllers do.
A restart of the process costs no wait.

## What a tester of the fix found

Reboots beside a demoted node end within a second once a controller with its catalog is in reach. With a lost catalog they don't: see [T150](T150-a-reboot-needs-a-controller.md). The story with the expelled node was not run.
