# T80: a reboot beside an emptied node waits for a node that the controller can't hear

The fix of L85 brought it in, and a tester of that fix found it. The fix stays, since L85 loses data.

## How it showed

One node rebooted, and another returned empty. The volume stalled while a move's destination was down, or while only the controller's link to the third node was cut (B7). 0.2.0 serves within a second.

## Cause

A controller vouches for a volume only once it has heard every shard of its placement.

## Fix

It answers with the highest index that it has heard, and names the silent shards. The replica asks those itself, and goes on once they have answered.
If neither can hear a move's destination, the wait guards a write ([T115](T115-a-reboot-waits-for-a-dead-destination.md)).

## Tests

`a_reboot_beside_an_emptied_node_ends_though_the_controller_cannot_hear_the_third`, and `an_old_disk_waits_for_the_members_that_neither_it_nor_the_controller_can_hear`.
`a_reboot_beside_an_emptied_node_and_an_unheard_one_ends_in_version_18_too`, and its like for 19, showed what was left.

## Cost

A new field in `Witness`, from version 20. Until that is finalised, the wait remains.

## What a tester of the fix found

The first case passes.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
