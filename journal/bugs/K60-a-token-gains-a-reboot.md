# K60: a join token gains the time for which every controller's machine was off

**Open.** It is what the fix of [K44](K44-a-token-gains-an-outage.md) leaves.

## How it shows

Every controller is down. One returns after a reboot, with its clock set back by as long. A token then outlives its time by that outage.

## Cause

Nothing on that machine shows that the time has passed.

## Options

None was built.

- A reboot could end every token. That would also refuse honest joins, and the repeat of one whose answer the reboot cut off.
- The uptimes of nodes could be noted too. That needs a new message, and a join would wait for the nodes. It shows nothing after a power cut of the whole site.

## Tests

`an_invitation_ages_while_every_controllers_machine_is_off`, which is expected to fail.
