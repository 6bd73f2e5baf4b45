# L917: a paused vhost-user destination takes the disks

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Under QEMU 10, a guest arrived with one unanswered write, was kept paused, and went on at its source. The destination's relay was then killed.
The destination wrote the guest's old count of 35 over the acknowledged 63, and so fenced the running source.

## Cause

The agent took a started ring for a running guest. But a QEMU that dials again starts its rings even while its guest is paused. Before 9.1, a paused QEMU did not get that far.

## Fix

At a destination that owns nothing yet, rings that a redial has started give no write until one of these happens:

- The agent hears that it owns the disks: after `switch` or `finish`, or a write to another disk.
- The guest adds a request to one of the disk's rings, which only a running guest can do. QEMU sends no message when such a guest goes on, so without this a destination could not switch by its first write.
- QEMU stops the rings and starts them again.

A redial is a start before QEMU has asked for the disk's size. QEMU asks as it makes the device, and on a later connection only when told to, once the rings run.
Each ring's position at that start is noted in the inflight region (`host/src/vhost_user/redial.rs`). So the note outlives the agent, and the relay's format is unchanged.

Holding those writes in the agent, as a held migration does, would not do: the source's yield would lift that hold, and it says nothing of whether the destination runs.

## What it cost

Take a running guest whose relay is killed at its destination before its first write there. If it sends nothing more until a queued write is answered, it waits until its agent hears of `switch` or `finish` from a controller.

## Tests

`baton/tests/it/vhost_user/redials.rs`, whose scripted QEMU dials again as the newer ones do. The tester's case passes under QEMU 10.0.
