# W195: L111's abort forgot the closed connections

## How it showed

A tester of migrations raced a source's first write with the end of its last connection, so that the migration was aborted. A repeat of the destination's connection then got 200 and a new export, and not 409 (O12, A8). No release had this.

## Cause

The source was fenced, so the abort detached the disks, and their closed connections went with them.

## Fix

The disks stay attached, and the closed connections stay on record. A new connection on the source's host gives each fenced disk a new generation. One on another host moves them, as in W160.
The abort completes a fence that was begun, so that none lands later under a new guest. It no longer detaches a VM that an operator has moved away from its connections.

## Tests

`a_write_during_the_end_of_the_sources_last_connection_keeps_the_destination_out`.

## Cost

A VM that has only closed connections has each disk's log read once more at its next one.
