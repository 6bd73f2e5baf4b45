# H961: a held vhost-user migration halts its queue on a host with devices

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A guest with a vhost-user-blk disk migrated with held writes, while a limit kept some of its writes waiting. The destination had `devices = true`. After `finish`, that queue never answered again.

## Cause

A host with block devices fails each held write after which the source has written, since a device can't tell it that a guest has ended (L234). That rests on a source never writing after its guest has left.
A vhost-user source does: a stopped ring hands its requests back at once, and its agent still finishes them. So the destination failed the guest's own writes as fenced, and a fenced ring halts.

## Fix

The front end marks each held write that comes from a ring (`Agent::keep_held`), and that rule passes over those. They need no such rule, since they are cancelled when their ring stops or their QEMU ends.
The mark is on the write, and not on the attachment, because such a host makes devices for every export, and those keep their protection.

## What it cost

One search of a disk's open requests for each held write.

## Tests

`a_rings_write_stays_held_beside_a_devices_that_fails`, in `core/src/agent/tests/arrivals.rs`.
