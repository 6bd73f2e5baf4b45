# K60: a join token gained the time for which every controller's machine was off

## Status

Fixed. It is what the fix of [K44](K44-a-token-gains-an-outage.md) left.

## How it showed

Every controller is down. One returns after a reboot, with its clock set back by as long. A token then outlived its time by that outage.

## Cause

Nothing on that machine shows that the time has passed.

## Fix

A controller refuses an unused token that it finds at its start, and that no process of its machine's boot has timed. It does not save that token's age either.
So if the age changes all the same, another controller has timed it throughout, and it is good again. That takes up to 10 s. A join whose answer the reboot cut off can be repeated.

Noting the nodes' uptimes was rejected. It needs a new message, and shows nothing after a power cut of the whole site.

## Tests

`an_invitation_ages_while_every_controllers_machine_is_off`, and `a_reboot_spares_an_invitation_that_is_used_or_that_another_controller_still_times`.

## What a tester found

With one controller, an unused token outlasted a restart, and was refused after a start under another boot id. Several controllers were not tried.
