# W164: two detaches of old records at once left a volume writable

## How it showed

It is what remained of [W162](W162-two-detaches-leave-a-writer.md), as seen while fixing that. One of the two attachments, or both, had been made by the driver of 0.2.0 or earlier. The host could write until the volume's next call.

## Cause

An old record names no connection, so its call left the host's to the other record. Cinder deletes a record only after the driver has answered, so each call saw the other's.

## Fix

As it starts, the driver writes each old record's id into its connector. Where a host has several records, a call marks its own as ended, and then reads the others. So at least one call finds itself the last.

| Option | Why not |
| --- | --- |
| A new connection for each old record | A connection can finish a migration, or call a VM back to a host that it has left. |
| Count the calls | A repeat looks like the other record's call, and would take a running guest's disk. |

## Tests

`test_the_last_detach_leaves_no_writer_though_cinder_has_yet_to_delete_the_other_records`, and `test_two_detaches_of_old_records_at_once_leave_no_writer`. Both failed without the fix.

## Cost

One query for each volume when `cinder-volume` starts. A record that an old driver makes after that start gets its id at the next one.

## What a tester of the fix found

Detaches of old and mixed records at once, on 8 servers, left no writer. The changed test no longer covers old records that are made after the driver's start.
