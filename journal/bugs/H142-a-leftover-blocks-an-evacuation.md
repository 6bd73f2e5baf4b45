# H142: a leftover connection blocked an evacuation

## How it showed

A tester of Cinder left a connection on another host, of which Cinder had no record. The VM's last attachment could then not be deleted (D29).

## Cause

The driver cleared leftovers only after the deletion that they made fail. Nova's reservation would have excused them too.

## Fix

If a deletion fails during a migration, the driver clears the leftovers, with no regard to reservations, and tries again.

## Tests

`test_a_leftover_on_another_host_does_not_keep_a_server_from_moving`.

## Cost

None.

## What a tester of the fix found

98 random operations through Cinder left no wrong writer and no leftover.
