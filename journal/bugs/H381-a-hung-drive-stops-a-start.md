# H381: a drive that hangs keeps its node from starting

## How it showed

**Open.** A reviewer of the admitted limits found it by reading. With no spare node, the node's volumes stay degraded, though its other drives work (C20).

## Cause

A start waits for each of its reads with no limit (`Device::run`).

## Fix

Not tried. Bound those reads, and treat the drive as missing, as a running node does after 5 s.

## Tests

`a_start_goes_on_without_a_drive_that_hangs`, which is expected to fail.
