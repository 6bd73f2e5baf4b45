# H333: a restart of the destination's agent paused a guest on arrival

A tester of libvirt found it. 0.2.0 has it.

## How it showed

The agent restarted during the copy. The script exited with 0, and the guest was paused for an I/O error (O1, O11).

## Cause

libvirt before 9.2 drops `<reconnect delay>`. QEMU then dials again only by failing requests: two for each disk.

## Fix

Once the guest has arrived, the script has QEMU read from each NBD disk until no read fails. It resumes a guest that should run and was paused for an I/O error meanwhile. If that has not worked after 30 s, and again after `finish`, it exits with 3.

The reads follow `resume`, so the blackout is no longer. They are `aio_read` on the device, since a plain `read` stops QEMU until it is answered, and is not counted in `query-blockstats`.

A restart of the agent under a guest that is not moving is H302. The guide now says that this also pauses a guest whose next request comes much later.

## Tests

`a_guest_runs_on_arrival_though_that_agent_has_restarted_and_its_source_hangs`.

## Cost

The script makes four more calls of `virsh`, and one for each disk. libvirt marks the domain as tainted.

## What a tester of the fix found

Paused, encrypted, throttled and post-copy guests all ran after the destination's agent restarted during the copy.
