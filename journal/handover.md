# Handing an agent's connections to its successor

**Status:** current.

## Problem

Debian 12's libvirt drops `<reconnect delay>`, so QEMU fails a request whose connection ends, and pauses its guest ([H302](bugs/H302-an-agents-restart-pauses-guests.md)).
The guide's upgrade restarted every agent. So on the one platform that we package for, it paused every busy guest.

An agent can't simply finish its requests and then pass its sockets on: a held or stalled write may never be answered.

## Options

### Who the successor is

| Option | For | Against |
| --- | --- | --- |
| A second process, started while the first serves | It could load its config, dial and survey libvirt beforehand | The pid changes, which systemd can be told, but `baton up` and a container can't. Two processes would hold one identity, one folder and one port. Not built |
| `exec` in place | One pid, under any supervisor | The start is within the guests' wait: 19 ms, of a median wait of 29 |
| systemd's store of descriptors | A plain `systemctl restart` is safe, and applies changes to the unit | Only under systemd, and slower by its stop and start |

Both of the last two are built, on one *parcel*: a socket in which the state and the descriptors are queued. It is the successor's stdin, or the one descriptor in the store.
Reading takes the descriptors out. So after a crash there is nothing to resume, whatever systemd has kept, and no rule is needed for that.

### What becomes of unanswered writes

The successor opens a new session, which shuts out what the last one has in flight.

| Option | Result |
| --- | --- |
| Send each again whole, as QEMU does after a crash | Part of a long or unaligned write may have been overwritten by a later, acknowledged one, and would land on top of that. It is the planted bug `handover-repeats-writes` |
| Leave out what is known to have landed, and hold reads of the rest until it has landed again | The order was right. But if the disk had moved on meanwhile, nobody knew whether a write in flight had landed, so it got EIO. The simulator failed 12 seeds of 200 on that |
| Also pass on the numbers of the pieces in flight. The answer to `Open` says how far they got | Each piece lands once, every answer is exact, and the rule about reads goes. Knowing the last session's id also saves a commit |

### How no guest's departure is missed

libvirt forgets a guest that has migrated, so an event that nobody hears leaves its destination held.

| Option | Result |
| --- | --- |
| The successor connects anew | It misses what happens in between |
| Pass on the connection, and all that was heard on it | A yield would rest on what another build saw, and on its count of writes |
| Pass on the connection, and which disks each active domain has | Events queue in the socket. The predecessor first takes in all that it has been told, and commits any yield that is due |

## Decision

The last of each. The agent asks the program first, by running its own command line with one more flag. If that fails, `baton host restart` refuses and the agent goes on:
closing the connections instead would pause the guests of someone who asked for the opposite. On SIGTERM it has no choice, and they close.
It also refuses if a yield is due and can't commit in 10 s.

Three smaller things go in the parcel:

- **The listening sockets,** so that a QEMU that starts during a handover is not refused.
- **Whom the agent shuts out.** A fresh agent with no controller waits 2 s for news of revocations. A successor that knows all that its predecessor did need not.
- **That a write was held.** If the switch comes during the handover, the successor's `Open` meets no hold. It must still drop the writes of clients that have gone.

Block devices keep their connections too. But a handover counts as a break in the watch that [L235](bugs/L235-a-dead-guests-write-that-looks-new.md) asks for, so a busy guest that arrives on them waits for `switch` or `finish`.
A write that is parked for want of room begins its 30 s anew.

## Figures

All are of a debug build, on 32 cores that had other work. Each is the longest wait of any request around one restart, in ms.

`a_guest_runs_through_a_hundred_restarts` has a guest under libvirt 9.0, and a client on each of the two hosts that measures. The guest was never paused, and its disks were intact.

| During | Restarts | At load 42: median, worst | At load 18: median, worst |
| --- | --- | --- | --- |
| No restart | | 4, 8 | 1, 6 |
| Nothing else | 50 | 18, 50 | 16, 34 |
| A failover | 20 | 22, 379 (see below) | 15, 16 |
| A migration | 24 and 28 | 28, 53 | 16, 30 |
| A hold | 20 | 34, 57 | 15, 22 |

With fio, and 30 restarts:

| | Load | Median | Worst | Over 100 | With no restart: median, worst |
| --- | --- | --- | --- | --- | --- |
| One disk, three nodes | 51 | 29 | 55 | 0 | 6, 14 |
| One disk whose target is killed as the restart begins (12 times) | 53 | 40 | 89 | 0 | 15, 29 |
| 25 VMs of three disks, twelve nodes | 53 | 88 | 132 | 10 | 42, 62 |
| The same | 16 | 23 | 33 | 0 | 7, 12 |

So restarts passed 100 ms only on a machine so busy that requests took 42 without one. A host with hundreds of shards to dial has not been measured.

The same test ran once with a release build of ea70865d, at a load of about 60 and a raised priority. Of its 116 restarts the worst took 43 ms when calm, 45 in a failover, 50 in a migration and 23 in a hold.

The packaged unit was run by hand under systemd 252, in an emulated machine. One connection outlived three reloads, three restarts and a SIGTERM, and closed at a stop.
There a restart took about 1.5 times as long as a reload. It has not been timed on real hardware.

## What went wrong

- The first way with unanswered writes passed its own test of order, and only the simulator's judge of refusals showed what it lacked.
- The first figures during failovers were 370 ms. That was the test: it killed each node as soon as the last had returned, and such a failover took 273 ms with no restart at all.

## Tests

- `no_write_lands_after_a_later_one_however_often_the_agent_is_replaced` loses and delays requests and answers around the real agent, and catches both planted bugs.
- `baton-sim --handovers` adds handovers to a seed's own faults and held migrations.
- `host_agent/handovers.rs` has real connections, cut at any byte. `libvirt/handovers.rs` has a guest, and `hypervisor.sh` a block device.

## What a tester found

Both agents were handed over 1,600 times under overlapping, half-sent and unread requests on several connections, with held migrations, parked writes, growth and failing nodes. Every read was right, but a detach dropped a guest's last writes ([L450](bugs/L450-a-detach-meets-a-handover.md)).
So were 3,000 connections at once, a long zeroing over 39 restarts, and 50 kills in the middle. With libvirt hung a restart took 3 s, and no write waited over 30 ms. A restart to 0.3.0 was refused, and the agent went on.
