# T165: a node whose only drive has died keeps its vote, so a later reboot stops its volumes

A tester of the promises found it. Releases 0.1.0 and 0.2.0 have it too.

## Status

Open. No data is lost.

## How it showed

A follower's only drive failed or hung, and its node ran on. A minute later another of the volume's nodes rebooted. I/O then waited for an operator (D12).

## Cause

Only a voter that was out of touch was demoted. This one answered heartbeats, so the rebooted replica needed its word. It gives that only after a flush.

## Fix

One was built: a voter that has flushed nothing for 30 s is demoted, if both others are whole and can flush. It is not in this release. It changes who votes, and needs a new excuse in the simulator's judge, and there was no time for a review and a sweep of seeds.

## Tests

`a_reboot_needs_no_operator_beside_a_node_whose_only_drive_has_long_been_out` is expected to fail.
