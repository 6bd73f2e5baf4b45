# H184: after a source's fence, the destination waits for a controller

## How it showed

It is what remains of H181, which a tester of migrations found. If the last controller dies between the fence of an unyielded source and the switch, the destination's writes are held until one runs again (C9).

## Cause

L111's fence stops the source from yielding, and only a controller reads all of the disks' logs afterwards.

## Fix

None yet, and none was tried. The destination would have to see in every disk's log that its source is released and has not written, and then lift its own hold. That needs a new record. Undoing the fence would bring back L111, which loses a write.

## Tests

`a_destination_needs_no_controller_once_its_idle_source_is_fenced`, which is expected to fail.
