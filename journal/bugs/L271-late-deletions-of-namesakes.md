# L271: a late deletion ends a later connection, schedule or standby of that name

## How it showed

**Open.** A reviewer of the admitted limits found it by reading. A call that a proxy delivers late disconnects a running VM's disk, or stops its backups (A8). The Cinder driver is safe, since it uses no name twice.

## Cause

These calls take no `if_*`, and connections and schedules have no ids.

## Fix

One was built, and not finished in time. From version 20 on, a connection and a schedule get a random id, which their deletions take as `if_id`. A connection's goes in its volume's label too, for a rebuild. A standby's id is a word, so its deletion names a digest of that. The command line must send neither of the last two before finalising, since 0.2.0 refuses them.

The new fields changed version 18's samples of the catalog. They must be `Since<20, _>`.

## Tests

`a_late_deletion_spares_a_later_connection_of_that_name`, which is expected to fail.
