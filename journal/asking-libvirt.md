# Asking libvirt whether a guest has left

**Status:** current. It is the host's half of [held offers](held-offers.md), and ends T29.

## Problem

A destination's writes are held until the source's agent yields. For a busy guest, only the source's libvirt knows when that is safe.
The agent must find libvirt with no new setting, as an unprivileged user, and must never wait for it. Baton must still build with Rust and gcc alone.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
| --- | --- |
| The `virt` crate | It links to libvirt's C library, which every build and every storage node would then need. |
| That library, loaded at run time | Unsafe calls, and a C event loop in the process that serves every guest's I/O. |
| `virsh event` and `virsh domstate` as children | Events and answers come over two connections, in no order. Nova's domains need that order: see below. |
| A hook of libvirt's | It must be installed, and libvirt restarted. It is an event, and not an answer. |
| **libvirt's remote protocol, spoken directly** | Eight calls in about 200 lines. `roxmltree` reads the XML, and `url` the URI. |

## Decision

One thread keeps a read-only connection, and knows each domain by the sockets and device links in its disks. It reads those again whenever a domain
starts, pauses, or gains or loses a device. An event that suggests a departure prompts the agent, which asks once no write is unanswered.

- **A domain that has migrated is usually unknown to libvirt,** since Nova undefines it. So is one that resumed, wrote and quit. It counts as gone only if
  its last event was "stopped, migrated", on the same unbroken connection. A second call follows the question, so that no earlier event is still on its way.
- **A write after that event voids it for good.** Somebody else is using the disks, such as a QEMU that was started by hand.
- **Post-copy is told 100 ms late.** QEMU reports the guest's stop before it drains its queues. A write from those, after a yield, would withdraw the offer
  from a guest that can't come back. Within the delay it only voids the answer. No safety rests on the delay, and the race was reasoned, not seen.
- **No call has a timeout.** To hang up on a slow daemon would lose the one event that matters. Questions queue up to a limit, and are asked again.
- **A domain that seems to be here is not asked about.** libvirt locks a domain while it ends its QEMU, and other guests' questions would wait behind that.

The script for libvirt no longer asks both ends five times a second, with a timeout that doubles ([T31](bugs/T31-a-slow-connection-to-libvirt.md)).
A loop of five lines is left, for a cluster at version 18.

### The pause

A guest wrote a counter every 55 ms, and a reader timed the longest gap between two values on disk. It moved between two libvirt 9.0 daemons with Nova's flags,
and with the controller stopped. This was a debug build, on 32 cores with a load of 14 to 21. The four kinds ran in turns.

| Move | Longest gap, three runs |
| --- | --- |
| `--no-hold-writes`, 128 MiB | 70, 70, 71 ms |
| Held, 128 MiB | 230, 273, 272 ms |
| Held, 4 GiB | 261, 265, 232 ms |
| Held, post-copy, 2 GiB | 214, 227, 257 ms |
| Held, after libvirt had hung for 2 s, been killed and been restarted | 279 ms, in one run |

So the hold costs about 200 ms. libvirt reports a migration only once the source's QEMU has exited. A guest of hundreds of GiB takes longer to exit, and was not tried.
While libvirt hung, the guest made all 36 of its writes.

An agent that ran as `nobody`, with no environment and a read-only `/run/libvirt`, connected both with and without polkit. Debian 12 has no `virtqemud`, so only that socket's name is tested.

## What went wrong

The design said to ask for the domain's state, and that events only prompt. With `--undefinesource` no state is left to ask for, so the last event had to become evidence.

The controller's screening of hosts' answers threw the new one away, so an inferred finish was never refused. A test through Cinder found that.

If libvirt or the agent restarts just as an undefined domain leaves, the event is lost, and the writes wait for `switch` or `finish` ([T45](bugs/T45-a-restart-leaves-writes-held.md)).

The benchmark first ended its held moves with `switch`. In a pileup of 300 moves those calls queued at the controller, and the median handoff took 886 ms.
It now has a stand-in for libvirt, and that takes 25 ms, against 10 ms with no hold. Each figure is of one run.
