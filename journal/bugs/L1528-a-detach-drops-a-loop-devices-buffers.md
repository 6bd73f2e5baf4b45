# L1528: a detach drops what a loop device has buffered

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

4 MiB were written through a loop device on a volume's device, while another program kept that open. The detach succeeded at once, the data was gone, and nothing warned.

## Cause

A loop device is no holder, and claims nothing. So the fix of [L1278](L1278-a-detach-drops-a-mappings-buffers.md) did not see it.

## Fix

A writable loop device on the device, or on a partition, counts as a mapping does.

## What it cost

Such a detach waits for all of the machine's buffers, and warns even if all was saved.

## Tests

The case `detach_drops_a_loop_devices_buffers`.
