# Lasting connections: a guest's connection and its history outlive its agent

**Status:** designed, not built.

## Problem

A [handover](handover.md) keeps NBD connections through an orderly restart. A crash closes them, and the agent forgets what it knew of its guests. Five open bugs follow from that.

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

The agent keeps each connection's state in a **record**, a file that it maps. A **holder** process keeps a copy of each socket open, and never reads or writes it.
The agent stays alone on the data path. A successor takes the sockets from the holder, and goes on from the records.

### The record

It is `connections/ID` in the sockets' folder, with mode 0600, since it holds guests' data. That folder is a tmpfs under systemd, so a reboot ends records and sockets together.
Where it is on a disk, use a memfd that the holder keeps instead, so that no guest's data is written back. A record of another boot id is ignored.

| Part | Contents |
| --- | --- |
| Header | Format number, boot id, the socket's inode, generation, `Terms`, `is_device`, the peer's pid, and which of two cursors is in force |
| Two cursors | The bytes of the staging area that are parsed and filled, the write that is being received, the replies that are being sent, and the next arrival number. Each has its own `mmsghdr` for each direction |
| Staging area | What `Client::unread` is today |
| Slots | One for each unanswered request: arrival number, `Request`, state, and the place of its data |
| Arena | Writes' data. It takes the place of the `Vec` that each gets today, through `Bytes::from_owner`, so nothing more is copied |

**Every change is committed by one store.** The agent fills in the idle cursor, with `msg_len` zeroed, and then flips the header's index with a release store. A slot counts only if its arrival number is below the cursor's.
A successor takes the cursor in force, and adds its two `msg_len`s. It thus knows exactly how much was read and sent, and parses the rest of the staging area again.

The pages that a call writes to must be present, since a fault under SIGKILL could lose `msg_len`. So lock the header's page, and `fallocate` the arena before it is used. If that fails, stop reading from the client, as when the window is full.
An idle connection keeps one page. Today all clients share one scratch buffer; keep that by sharing one staging area among them, which names its present connection, and copy only a partial message into that connection's own record.

**A reply that is half sent must be finished with the same bytes.** Headers are in the record. A read's data is not, since it lies in the network's buffers, and to put it there would be a copy. So:

- A successor reads that range again, before it replays any write, and sends the remaining bytes.
- Those may be newer than the first part, if a write overlapped the read. A block device allows that only at a sector's boundary. So before each `sendmmsg`, cut the data into pieces of whole sectors, none larger than the socket takes whole (half of its send buffer, and at most 32 KiB). Check on both kernels that Unix sockets stop only between such pieces. If they don't, copy reads' data into the arena, and price that.
- If the second read fails, the reply can't be finished. Close the connection.

### Replaying in order

The successor opens a new session, which shuts out all that the dead agent had in flight. It then submits the unanswered requests in order of arrival, across all of a disk's connections, before it reads anything new.

Order alone is not enough. Part of a long write may have landed, and been overwritten by a later write that was acknowledged. To send it again whole would undo that: it is the planted bug `handover-repeats-writes`.
A handover avoids this by passing on the number of each piece in flight, which would cost a store for each piece. Use this rule instead:

> A write's slot is freed, and its reply sent, only once every earlier write that it overlaps is finished too.

Unanswered writes that overlap then form an unbroken suffix of their order, and replaying them gives the same bytes. A read that overlaps an unfinished write may have seen part of it, so reads of such a range wait until it has been replayed.
Guests seldom have overlapping writes in flight, and the agent already looks for overlaps, so the rule should cost nothing. Measure that.

A replayed write that meets the fence may have landed in its first life. It gets EIO, and not EPERM, as a write that QEMU resends does today.
A held destination's slots are replayed as held, and only if the history shows that their guest has not ended.

### The holder

It is the vhost-user relay's process, given a second job, so there is still one helper for each agent. It already leaves the agent's children, and survives `KillMode=process`.

- The agent passes it each socket once the handshake has ended, and says when to drop one. A client's first request is read only after that send.
- The agent ends a connection with `shutdown`, since a `close` no longer does. So a fence never depends on the holder.
- The holder listens on a socket of mode 0600. A successor asks for all sockets, and matches them with records by inode. It shuts down a socket that has no record, or whose export is over, and deletes a record that has no socket.
- The holder drops a socket whose peer has hung up only on an agent's word, since writes before an orderly disconnect may be unread in it. It keeps at most as many as the agent's limit of descriptors, and ends with the last.
- A stop with no successor now holds guests' I/O, where it closed their connections. That is what devices and vhost-user do already. It goes in the release notes.
- A record that has been replayed three times with no answer in between may be what crashes the agent. Close that connection.

### If the holder is killed

| Killed | What happens |
| --- | --- |
| The holder | The agent has every socket. It sees the line close, starts another holder, and passes them again. No guest notices |
| The agent | As above. A successor that is killed in its turn has changed the records only by the same commits |
| Both | The sockets close. QEMU behaves as today. A device needs the rule below |

A device that gets a new connection has *old* requests to resend, among new ones. The successor answers none of its writes until it has received as many requests as `/sys/block/nbdN/inflight` counts. That is a condition, and takes up to 3 s.
It then applies the old ones first. It tells them apart by their handles: the upper half counts how often that tag has been sent, and the record keeps the last count that was answered for each tag. A new request has the next count, and a resent one a higher.

This rests on reading `nbd_send_cmd`, and holds only with the I/O scheduler `none`, which the agent must then set. Step 1 checks it. With no record, or if the check fails, the successor still waits for all of them.
If two that overlap can't be ordered, it fails both with EIO, which loses nothing that was acknowledged.

### The history

One small mapped file for each generation lies beside the records, and outlives connections. It has:

| Field | Replaces | Written |
| --- | --- | --- |
| When a write was last taken | `Shared::written_at` | One store, before the write is submitted |
| When its devices were made | `Devices::made_at`, which an inherited device has as zero | Before they are made |
| When a guest last ended, and whether its renewal is due | `Exports::ended`, `Devices::retiring` | Before any other step |
| Since when every guest's end has been noted, and until when | The watch's start | At each break in the watch |

Times are of `CLOCK_MONOTONIC`, and count only under the same boot id.

**The hook notes every guest's end,** and not only migrations (`libvirt/departures.rs`). An agent no longer empties that folder as it starts, and `,unserved` goes: a note counts if it is later than the generation's last write, which now survives.
A successor takes in the notes before it replays or reconnects anything. If a held generation's guest has ended, it renews the devices, and drops the held slots. That ends L921.

A gap in the watch is no break if the hook is known to have run throughout. The hook shows that by also noting each guest's start, so a guest whose start has a note would have left one at its end.
KubeVirt has no hook. There a generation has only one launcher, so a launcher whose libvirt still shows the same domain id proves the same. In any other case the gap is a break, and writes stay held until `switch` or `finish`, as today.

### Upgrading from 0.4.0

Nothing here is in a message between machines, so it needs no cluster version. The record and the history each get a format number and a sample.

- `baton host restart` from 0.4.0 hands over a parcel, as today. The successor makes records from it, and starts a holder, before it reads anything. 0.4.0 may have answered the later of two overlapping writes, so those that it hands over are marked, and a crash before they finish closes their connection.
- The parcel stays, since it passes on the pieces in flight, and so gives exact answers. It also allows a restart back to 0.4.0. Before that `exec` the agent ends the holder's copies and deletes the records, since 0.4.0 would not keep them up.
- A record is believed only if the holder still has its socket, or if it names the last agent that held the data folder. That covers a crash followed by a start of 0.4.0, whose devices would otherwise never reconnect: so the holder also shuts down every socket if the folder's lock is taken and nobody asks for them within 10 s.
- A running relay of 0.4.0 keeps its vhost-user connections. The holder is a new process beside it.
- A generation with no history starts as today: nothing is known.

### Steps

Each can land by itself.

1. In `guest/`, on Linux 6.1 and 6.12, test the three things that were only read or measured elsewhere: `msg_len` under kills, where a Unix socket cuts a send, and the handles of resent requests.
2. The history, and the hook's notes. This ends L921 and H963.
3. The rule for overlapping writes, in `core/agent`. Give the simulator a crash that replays unanswered requests in order, and plant the bug of leaving the rule out.
4. `client/record.rs`: the format, and its commits, as a type that can be tested alone. `Client` keeps its state there. Measure it.
5. The holder, and recovery from records. This ends H302, and L918 under one fault.
6. The rule for a device's new connection. This ends L918.
7. Delete the resizer's relay, the loans and the waiver's part in them. The resizer then only makes its call, since no request needs a command any more. Keep its lock, and the check that writes are not held.

### Tests that must pass

| Test | It shows |
| --- | --- |
| The record alone, stopped after each of its stores and calls, with streams cut at every byte | The successor has the same requests, and sends each reply once |
| 2,000 kills of a real agent under `host_agent/handovers.rs`'s load: overlapping, half-sent and unread requests, and unread replies | No connection closes, and every sector reads right |
| The same with kills of the holder, of the successor as it recovers, and of both | Connections close only in the last |
| `a_guest_is_not_paused_by_a_crash_of_its_agent`, unmarked | H302 |
| On both kernels: a writer with io_uring is killed under a crashed agent, and its successor writes the same block. Again with the holder killed too | L918 |
| A held guest ends while no agent runs, another starts, and the migration is switched | L921: the first one's write never lands |
| A migration with a crash, and with a reload, of either agent at each step, on sockets and on devices | H963: no write stays held |
| `growth.sh`, with the resizer killed while the kernel waits | H956's rest |
| A detach and a fence while no agent runs | The successor closes the connection, and replays nothing |
| A restart from 0.4.0 and back under load, and a crash followed by 0.4.0 | The upgrade |
| The benchmark, three times in turns | IOPS per busy core within 2%, and an idle connection within two pages |

## What went wrong

The first idea was a relay, as for vhost-user. That one passes only control messages. For NBD it would be on the data path, more than triple the CPU that a request's socket costs, and only move the fault to another process.
