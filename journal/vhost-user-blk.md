# vhost-user-blk

**Status:** current. NBD stays the default.

## Problem

QEMU's NBD client keeps 16 requests in flight on a disk, so a disk gets 16 divided by the latency. vhost-user-blk has no such cap, but it makes the agent part of the guest's machine:

- QEMU's monitor waits while the back end stops a ring, and Baton may hold a write for ever.
- The agent writes to the guest's memory, and must tell a migration of each page. When their connection closes, QEMU drops that log unread (`vhost_user_async_close` clears `started`). The guest then arrives with stale pages, and nothing says so.
- There is no `werror=stop`.
- The guest writes the descriptors, and QEMU owns the memory.

## Options

**Stopping a ring with requests in flight**

| Option | Why not, or what it costs |
| --- | --- |
| Wait for them | The monitor hangs for as long as a write is held |
| Report in any order, and track the rest in the inflight region | QEMU 7.2 does not migrate that region, so a stop still has to wait |
| **Report in order, and hand the rest back** | A slow request delays the reports behind it in its queue. In return the used index is all the state that a ring has |

**An agent that ends during a migration**

| Option | Why not, or what it costs |
| --- | --- |
| Mark every page when QEMU dials again | Too late if the migration ends first. It is kept, as the second line |
| Hand the connection over, as NBD's is | Covers no crash |
| Keep it in systemd's store | Needs systemd. And no order of "read a message, save, reply" survives a kill at every point |
| A relay that replays QEMU's messages | It must know which message replaces which, in every later release |
| **A relay that keeps the agent's last state, unread** | One more process on a host that has such disks, and `KillMode=process` |

**If the relay is killed too, and the migration ends before QEMU has dialled again**

| Option | Why not, or what it costs |
| --- | --- |
| The source does not yield | Covers only held migrations, and the source's agent may be down |
| The script watches the source's connections | A race, and it covers only the script |
| **A flag in the guest's used rings, set while writes are logged** | It uses a bit that the specification leaves at 0, and that drivers mask. QEMU sends those pages even when it has lost the log, so the evidence arrives with the damage |

## Decision

The bold rows. `host/vhost_user` has them, and its requests take the same way through the agent as NBD's, with the same holds, fence, limits and meters.

- A message only changes the connection's settings, and the device then does what those say. So any message can be repeated, and a new agent needs only the settings. An orderly restart is a short crash.
- A write that lacks room is read from the guest's memory again each second, so the agent keeps no copy. A fenced one halts its ring.
- The inflight region says that this QEMU has run the rings. That tells a source which dials again from a destination. It also says where each ring stood if a redial has started it ([L917](bugs/L917-a-paused-destination-takes-the-disks.md)).
- The `vhost` crate gives the messages' types, and the tests' front end. Its request handler blocks on its socket and keeps state of its own, so it is not used.
- Memory must be in tmpfs or hugetlbfs, so that no page fault waits for a disk. SIGBUS ends one connection. Unmapping is on another thread.
- Interrupts go by `io_submit`, since QEMU could make a write to its eventfd block.
- The device has no write cache, so a guest sends no flushes.

## What went wrong

- With handed-back requests a write can be carried out twice. Two overlapping writes in flight, and a read among their repeats, could then show a block going back. A read now waits for the repeats before it.
- The script's check of the flag at first always passed: `grep -q` ended `virsh` early, which `pipefail` took for "not found". The destination's agent refused the guest all the same.

## What is left

- If the agent and its relay both die between the clearing of the last ring's flag and QEMU's reading of the reply, the loss goes unseen. That is some microseconds of each migration ([L926](bugs/L926-drives-of-zeros-and-a-guests-stale-memory.md)). Three cures were thought through, and none was built:
  - Clear the flag after the reply. QEMU may copy the page first, and a sound guest would then be refused.
  - Leave the flag set, and show an orderly stop in the reply's index. An empty ring leaves that no spare value, and QEMU drops its log if any later message fails too.
  - Keep a second flag that only the log carries. A guest's own write to that page would carry it as well.
- An agent's restart unmaps all guest memory that it has touched, and so takes longer beside large guests. That has not been measured.
- It has been tried with QEMU 7.2 under TCG only.

## What a tester found

Scripted guests kept 40 requests in flight through 1,550 stops and 320 migrations, while agents were killed and handed over, and nodes were killed, paused and filled. Every read was right. QEMU, the log of pages and a killed relay were not tried.

## Figures

At first a Linux guest with two ext4 disks moved 100 times under libvirt 9.0, checking its page cache after each move, and its file systems were checked at the end. In 34 of the moves the source's agent was killed, was restarted, or was killed with its relay during pre-copy. Nothing was wrong.
But that check of the page cache proves little: it also passes with the logging of reads taken out, since Linux zeroes each page that it hands out, and QEMU sees that. The scripted guests' tests and the fuzz target do catch that fault.

The check that replaced it needed three things before it could see that fault:

- A buffer that only the agent writes to: one `dd` with direct reads, which a slow reader keeps part of the way through a piece.
- A pre-copy. QEMU copied nearly all of so small a guest after stopping it, so the new buffer alone still passed. Two moves in three now copy all memory once while the guest runs.
- A guest that survives that. Under TCG, QEMU 7.2 loses the guest's own writes if its memory is a multiple of 256 KiB, and libvirt had rounded our odd size up to one. Three runs of three then crashed or hung. QEMU is now given the size directly.

With the logging of reads taken out, the test of two moves failed in four runs of four, each time on that check. With it, the guest moved 100 times, through the same 34 faults, and nothing was wrong.

### A bursting disk's round trip

`peak-bursts.toml` ran once by each front end, for 12 s on 32 quiet cores, in a build whose profile was stale. These are means in µs, while a disk bursts.

| | NBD, at depth 16 | vhost-user-blk, at depth 128 |
| --- | --- | --- |
| From the client's sending to its answer | 2,680 | 6,900 |
| From the agent's sending to its waking for the answer: a read; a write | 2,205; 2,593 | 3,807; 4,218 |
| Waiting in the agent for credit or a share | 0.4 | 1,786 |
| The rest: sockets, wake-ups, and for vhost-user-blk the order of reports | 203 | 1,019 |
| One turn of the agent; its wait for a CPU | 70; 39 | 51; 33 |
| The disk's IOPS, of the 16,000 that it wants | 5,800 | 13,400 |
| The fleet's write p99, ms | 2,519 | 172 |

By NBD the agent and the client have about a ninth of the round trip, one turn and one wake-up of the agent's included. A read takes nearly as long as a write, so the rest is waiting for the shards' turns, and not for a commit.
An agent that took no time at all would leave that disk under 7,000 IOPS. So we changed nothing in it.
