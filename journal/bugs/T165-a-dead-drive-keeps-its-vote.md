# T165: a node whose only drive has died keeps its vote, so a later reboot stops its volumes

A tester of the promises found it. Releases 0.1.0 to 0.3.0 have it.

## Status

Fixed.

## How it showed

A follower's only drive failed or hung, and its node ran on. A minute later another of the volume's nodes rebooted. I/O then waited for an operator (D12).

## Cause

Only a voter that was out of touch was demoted. This one answered heartbeats, so the rebooted replica needed its word. It gives that only after a flush.

## Fix

A voter that has flushed nothing for 30 s is demoted as an absent one is. Both others must be whole and able to flush, or the change would need the very drive that stays out. It gets no vote back while it is stuck, though on an idle volume it seems current.

## Tests

`a_reboot_needs_no_operator_beside_a_node_whose_only_drive_has_long_been_out`, `a_drive_that_hangs_for_under_thirty_seconds…` and `after_several_drives_have_long_hung…`. The simulator's judge has [a new excuse](../replaced-tests.md).
