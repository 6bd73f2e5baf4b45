# H505: a plain detach takes a writing guest's disk

## How it showed

`attachment delete` with the wrong name fenced a running guest. Attaching again gave another socket, so the guest had to be restarted.

## Cause

A detach is also how an orchestrator fences, so it asks nothing.

## Fix

The command line first has a controller watch the volumes' logs for a second, and refuses if one is written. The figures of `top` would not do: they are seconds old, so they miss a guest that has just begun, and hold up a script whose guest has just ended. A guest that writes less than once a second can still be missed.

## Tests

`a_disk_that_is_being_written_is_detached_only_by_force`.
