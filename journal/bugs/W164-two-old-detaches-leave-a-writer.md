# W164: two detaches of old records at once leave a volume writable

## How it showed

It is what remains of [W162](W162-two-detaches-leave-a-writer.md), as seen while fixing that. Both attachments must have been made by the driver of 0.2.0 or earlier. The host can write until the volume's next call.

## Cause

They share one connection, and neither connector names it.

## Fix

None yet. The driver could give each such record a connection of its own when it starts.

## Tests

`test_two_detaches_of_old_records_at_once_leave_no_writer`, which is expected to fail.
