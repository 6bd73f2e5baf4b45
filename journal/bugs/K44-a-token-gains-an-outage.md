# K44: a join token gained the time for which no controller ran

## How it showed

Every controller was down, and returned with its clock set back by as long. A token then outlived its time by that outage.
It is what the fix of K43 left. A reviewer of the admitted limits found by reading that it could be fixed in part.

## Cause

Its age grew only by the wall clock, and by the time for which a controller ran.

## Fix

From version 20 on, each controller notes in the invitation's row its machine's boot, and the uptime at which the token ends. Uptime can't be set back, and runs on while the controller is down.
[K60](K60-a-token-gains-a-reboot.md) is left.

## Tests

`an_invitation_ages_while_no_controller_runs`.

## Cost

A field in the row, and one more read whenever that is written.

## What a tester of the fix found

A token expired across an outage with the clock set back, and valid ones outlasted restarts.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
