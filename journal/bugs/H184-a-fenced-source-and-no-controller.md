# H184: after a source's fence, the destination waited for a controller

## How it showed

It is what remained of H181, which a tester of migrations found. If the last controller died between the fence of an unyielded source and the switch, the destination's writes were held until one ran again (C9).

## Cause

L111's fence stops the source from yielding, and only a controller read all of the disks' logs afterwards.

## Fix

Each log tells the destination whether its source was released with no write since the offer. Once all have said so, the destination commits `LiftHold` on the lead, which checks its own part again.
That is the controller's own rule, on logs that can no longer change, so L111's fix is whole. An abort still wins if it reaches the lead before the claim.

The lead takes the destination's word for the other disks. A host that lies gains a switch only from a source that is already fenced, in a call that was meant to end in one.

What remains is [H260](H260-a-fence-with-no-verdict.md).

## Tests

`a_destination_needs_no_controller_once_its_idle_source_is_fenced`, and `a_hold_ends_with_its_sources_release_only_if_every_disk_is_released_and_unwritten`.

## Cost

It needs version 20: one record, and a field of the hold's report.

## What a tester of the fix found

The controller was killed 22 times around the fence. Each idle source let its destination write, and the one late write kept the hold.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
