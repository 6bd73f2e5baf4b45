# H140: Cinder's own use of a volume left its VM migrating

## How it showed

A tester of Cinder let a live migration fail, which left a reserved record, and then had Cinder borrow the volume on another host. Hot plugs and detaches failed from then on (D29).

## Cause

The driver took the reservation for the call's own, and so began a migration. It then took it as a reason not to disconnect.

## Fix

A reservation no longer keeps a connection on a migration's destination from being ended. The driver still can't tell whose a reservation is, so the migration is open, and held, for as long as Cinder has the volume.

## Tests

`test_cinders_own_use_leaves_no_migration_though_a_reservation_is_stale`.

## Cost

None.

## What a tester of the fix found

98 random operations through Cinder left no wrong writer and no leftover.
