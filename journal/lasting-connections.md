# Lasting connections: a guest's connection and its history outlive its agent

**Status:** current. It ends L918, L921, H963 and H302's crashes, and not H956's rest.

## Problem

A [handover](handover.md) keeps NBD connections through an orderly restart. A crash closed them, and the agent forgot what it knew of its guests. Five bugs followed from that.

| Id | What happens | What was lost |
| --- | --- | --- |
| L918 | The kernel resends a device's unanswered requests up to 3 s after it has a new connection, and behind newer ones. A writer that used io_uring can be dead by then, and its write lands on its successor's acknowledged one | The order of requests |
| H302 | Under libvirt before 9.2, QEMU fails a request whose connection ends, and pauses its guest | The connection |
| L921 | A guest ends while its writes are held and no agent runs. Its device resends such a write, and a later `switch` lets it land on newer data | The guest's end |
| H963 | A migrated guest's writes stay held after a restart. With devices even a reload does it | The hook's notes, each generation's last write, and since when libvirt has been watched |
| [H956](bugs/H956-a-growth-stops-a-hosts-devices.md)'s rest | If a resizer is killed while the kernel waits, no device of that host gets a connection again | The place in that connection's stream |

To keep a socket open is easy. The hard part is that a killed agent has read and sent an unknown number of bytes, so its successor can find no request's boundary.

## Options

One client sent a write and waited for the reply, over a Unix socket, with all processes on one core of a loaded machine (Linux 7.3). Each cell is the range of three runs, in µs: the median round trip, and then the CPU time of all but the client.

| Option | 4 KiB | CPU | 128 KiB | CPU | Verdict |
| --- | --- | --- | --- | --- | --- |
| Today: `recv` and `send` | 12.9-13.5 | 7.0-7.5 | 26-33 | 15-18 | |
| A relay process, which keeps each request until it is answered | 31.3-33.5 | 23.5-27.5 | 55-62 | 42-47 | Another hop and two more copies. Its own death is L918 again |
| Peek into shared memory, and then consume | 14.6-17.0 | 7.6-9.9 | 30-34 | 17-20 | Another call and copy. A kill still hides whether the second call was made |
| **`recvmmsg` and `sendmmsg`, with their header in shared memory** | 14.0-15.2 | 7.1-8.3 | 26-32 | 15-18 | No hop and no copy. About 1 µs |

In the last, the *kernel* stores the count of bytes (`msg_len`) before the call returns. So a kill can't come between the transfer and its record.
A process was killed with SIGKILL in a loop of such calls, and its record was compared with what its peer had moved:

| Kills that left a wrong count, of 3,000 | Receiving | Sending |
| --- | --- | --- |
| `recv` or `send`, and then a store | 2,825 | 2,747 |
| `recvmmsg` or `sendmmsg` | 0 | 0 |

These were not measured, since they cure too little:

- **Wait 3 s after a reconnection.** The resent write still arrives behind its successor, and looks like a new one.
- **Fail a device's requests at a crash.** A guest's ext4 aborts on that.
- **ublk** resends in order by itself. It is a second data path, Debian 12's kernel is too old for its recovery, and QEMU's sockets gain nothing.
- **Keep the state only in systemd's store.** `baton up` and containers have none, and the store can't be updated for each request.

## Decision

The agent keeps a connection's state in a **record**, in memory that it shares ([`host/lasting`](../crates/host/src/lasting/mod.rs)). A **holder** process keeps the socket and the record open, and uses neither.
The agent stays alone on the data path. Its successor gets both from the holder, sends the unsent replies, and replays the unanswered requests in order.

### Which connections last

Only those of block devices, and of a QEMU that runs a guest and would not dial again. A QEMU with `reconnect-delay` already repeats its requests. A tool such as `qemu-img` is better off with an error than with a wait.
All of those run as before, with no record and no holder.

A device waits for ever, as it did with no connection. A guest's connection closes after 15 s with no agent, since QEMU can't pause, migrate or shut down while a request hangs.

### The record

It is a memfd with the two streams as they are: the bytes received, and the replies. One byte marks a request as answered. `msg_len` shares a word with the count of earlier calls, so one store adds the two.
Once most of it is done with, the rest is copied to a second side, and one store changes sides. A successor is thus a new client whose input begins with the unanswered requests.

The record is only a copy. So the agent can give it up at any moment, and make another later. It does so for a handover, whose parcel is still 0.4.0's, and for a loan to a resizer.

Part of a long write may have landed, and been overwritten by a later one. To replay it whole would undo that. So a write is not acknowledged before each earlier one that it overlaps. One from another connection [waits before it begins](bugs/L1301-a-replay-undoes-another-connections-write.md).
A replayed write that meets the fence may have landed in its first life, and gets EIO instead of EPERM. A client that has hung up is not replayed. Nor is a record after eight replays with no answer, since its request may be what ends the agents.

### If the holder is killed

| Killed | What happens |
| --- | --- |
| The holder | The agent starts another. No guest notices |
| The agent, and 0.4.0 starts | The holder finds an agent serving that has not called it, and ends. That took 0.7 s |
| Both | The sockets close. A QEMU behaves as before. A device's requests wait until the kernel has resent the last, and the resent ones go first |

A resent request was in `/sys/block/nbdN/inflight` all along, and a new one adds to that count. That tells them apart, unless both come within about 100 ms. Two writes that overlap, and whose order is unknown, both get EIO ([`client/resends.rs`](../crates/host/src/client/resends.rs)).

### The history

[L921](bugs/L921-a-guest-ends-unseen-and-its-held-write-lands.md) and [H963](bugs/H963-an-agent-forgets-that-a-guest-has-left.md) say how it is kept. Only each generation's last write needs a mapped file. The rest is in the hook's notes, or goes with a handover.

## Figures

Optimised builds ran side by side, on a machine with a load of about 90. The benchmark's clients passed as QEMUs where they were to last. Each cell is the ratio of CPU per request, with the median first.

| Load | Connections | Against | Whole cluster | Agents alone |
| --- | --- | --- | --- | --- |
| A quarter of the drain, 7 s, five runs | None last | The build before | 0.99 (0.95 to 1.03) | 1.01 (0.96 to 1.07) |
| The same | All last | The build before | 1.03 (1.01 to 1.07) | 1.08 (1.05 to 1.15) |
| The same for 15 s, after 20 s of warm-up, three runs | All last | None last | 1.03 (1.02 to 1.03) | 1.05 (1.04 to 1.07) |
| Reads and writes of 256 KiB, three runs | All last | The build before | 1.03 (1.02 to 1.09) | 1.15 (1.11 to 1.20) |

The aim was 1%, and connections that last miss it. In a profile, the record took about 4% of an agent's time, and the copies were the largest part. Requests and replies could use the record's memory in place, but that needs an allocator in it.

| Test | Result |
| --- | --- |
| 3,000 kills of an agent, and 30 of its holder, under four clients with overlapping writes | 29,571 rounds read right, and no connection closed |
| Real devices under Linux 6.1 and 6.12, with eight checking threads: 128 kills of the agent | No error, no wrong sector and no reconnection |
| The same, with 53 kills of both | No error and no wrong sector. I/O mostly went on after 3 to 4 s, and at worst after 10 |
| 15 times under load: a handover from 0.4.0, a crash, and a handover back | No connection closed, and all read right |

## What went wrong

The first idea was a relay, as for vhost-user. For NBD it would be on the data path, more than triple the CPU that a request's socket costs, and only move the fault to another process.

The design on paper changed as it was built:

| It had | Why not |
| --- | --- |
| Slots, an arena, and files matched with sockets by inode | A memfd that the holder keeps needs no boot id, matching or clean-up. Copying the streams needs no allocator |
| A half-sent read is read again, and cut at sectors | It rests on where the kernel cuts a send, and the second read can fail. A copy is exact |
| The rule for overlaps in `core/agent` | Only the order of replies matters, and only on these connections |
| The holder is the relay's process | The relay's packets can never change, and the two end at different times |
| A resent request is known by its handle | That needs a count for each tag that outlives everything, and another I/O scheduler |

At first a record gave back its free pages every few seconds. That cost two page faults a request, and 6% of the cluster's CPU in the median of three runs. It now keeps 128 KiB in each of its four areas, once it has needed them.

## What is left

- H956's rest. The design was to delete the resizer's relay. But a device's connection still closes at `systemctl stop`, at a detach, and if both processes are killed. Each of those would then stop a host's devices if the kernel was waiting, where only a SIGKILL of the resizer does now.
  The resizer could instead keep a record, and the agent take the connection back from that.
- A crash in a handover, or before the successor has answered what it was handed, closes the connection.
- The agent stores to the record's first page just before each call. If that page were swapped out during the call, and the agent killed, the kernel might fail to store `msg_len`. That was not seen.
