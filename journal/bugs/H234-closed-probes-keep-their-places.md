# H234: closed connections stay counted while a disk is full

## How it showed

Held writes had filled a disk's window. After 255 probes had connected, disconnected in order and closed, the VM's other disk refused clients. A tester of NBD clients found it.

## Cause

A client that had hung up was kept for any unread disconnect, which is not read while the disk is full.

## Fix

It is kept only if a write, trim or zeroing comes before that disconnect.

## Tests

`probes_of_a_full_disk_that_have_closed_keep_no_place`.

## Cost

None.

## What a tester of the fix found

Its case passes. Nothing more was tried.
