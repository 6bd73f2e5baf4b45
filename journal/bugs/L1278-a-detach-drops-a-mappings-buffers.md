# L1278: a detach dropped what a mapping on the device had buffered

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L920.

## How it showed

A program wrote 4 MiB through a device-mapper mapping on a volume's device, while another kept that open. The detach answered 204 at once, the writes never landed, and nothing warned.

## Cause

The agent synced only the device. A mapping has a page cache of its own, and so has a file system.

## Fix

If anything is on top of the device, the agent first syncs the whole machine. That reports no errors, so the detach also says that writes may be lost.

The agent first looked for holders, and in `/sys/fs`, which missed partitions and some file systems. It now tries to open the device exclusively, which any such claim prevents (`host/src/devices/syncing.rs`). It also syncs each partition, since those have caches of their own.

The tester proposed syncing each mapping. The agent's unit lets it open only nbd devices, and the right to open mappings would let it read the host's own logical volumes.

## What it cost

Such a detach waits for all of the machine's buffers, within the usual limits, and warns even if all was saved.

## Tests

The end of `a_link_that_is_pointed_at_a_mapping_stays_so_while_that_lasts`, and the case [`detach_drops_a_mappings_buffers`](../../crates/baton/tests/cases/detach_drops_a_mappings_buffers.py).
