# H321: a fenced block device hung, if its agent had lost its folder

**Fixed from version 20.** It lost no data.

## How it showed

A tester who recorded clients' requests moved a VM away while its agent was down, and started the agent without its saved exports. A write to the old device had no answer 30 s later, and its link was still there.

## Cause

An agent disconnected only the devices of exports that it had known in this run. Any other was left waiting, for a controller to send its export again. If none would, nothing ended the wait.
An older folder does the same, as does a crash between saving an export's end and disconnecting its device.

## Fix

Whenever a controller reconciles a host, it asks for the devices that no export has claimed. It has the agent end each one whose volume's log no longer lets that generation read.
A link has only the volume's name. One that the catalog lacks counts as deleted, if the catalog knows the latest volume that the nodes do.

## Tests

The last step of `a_device_outlives_its_agent_and_ends_with_its_export` has a volume that was detached and one that was deleted. It fails without the fix. The tester's case and its control pass.

## Cost

One more command in version 20, which each host gets once a minute. Until a cluster is finalised such a device still waits: `a_device_that_a_migration_has_left_behind_is_ended_in_version_19_too` showed that.

## What a tester of the fix found

The first case passes, and reading found no gap.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
