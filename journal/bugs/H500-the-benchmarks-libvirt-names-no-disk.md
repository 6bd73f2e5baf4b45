# H500: the benchmark's stand-in for libvirt named no disk

## Status

Fixed.

## How it showed

From 0.2.0 to 0.3.0 the longest stall of `drain.toml` rose from 14 ms to 1,006 ms, in every run. The README said that Baton had got slower.

## Cause

The agent had begun to read only a domain's `<devices>`, and the stand-in's XML had none. So no busy VM's source let go, and each held move waited the benchmark's second before it called `switch`.
The test asked only that some held move was let go, which an idle VM's is with no word from libvirt. The agent logged nothing.

## Fix

The stand-in sends `<devices>`. The agent logs a domain whose disks it can't read.

## Tests

`the_sources_of_busy_vms_let_go_when_libvirt_says_that_they_have_left`, in which every VM writes.
