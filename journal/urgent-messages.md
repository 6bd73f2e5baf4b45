# Urgent messages

**Status:** current for links. In the store, a vote still waits behind the queue: see [below](#the-store).

## Problem

On full links, 3 to 4 MB stood in each socket, ahead of votes, heartbeats and changes of owner. An election crosses those queues four times, and the new target's first entry twice more.
So one kill stalled I/O for up to 18 s, where the same load with no kill had waits of about 6 ([T984](bugs/T984-a-kill-on-full-links-stalls-io.md)).

## Options

A second connection for urgent messages was not built. It would call a peer alive whose data can't get through ([overload](overload-rules.md)), and needs a new version.
Less credit had been tried: it gave 6.9 to 8.4 s, and failed three of the simulator's scenarios.

What is left is to keep the queue in Baton, where it can be ordered. The runs are of `kill_on_full_links.toml`, in turns, on optimised builds and a machine with a load of 75 to 115 on 32 cores.

| The longest wait of a write once it is sent, s | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| Before, with the kill | 5 | 6.7 | 12.8 | 16.4 |
| **With lanes, and the kill** | 10 | 6.5 | **7.3** | 8.1 |
| With lanes, and no kill | 10 | 5.3 | 6.2 | 7.6 |

| Simulated: three links of 5 MB/s, with over 8 s of writes waiting | Before | With lanes |
| --- | --- | --- |
| A record of an idle volume is committed after, s | 3.69 | 0.24 |
| The last new target is ready after | 14.7 | 3.6 |
| The same, if what it has inherited needs no credit and is urgent | | 3.6, so that was not kept |
| The longest wait, with the kill | 17.6 | 16.0 |

| Simulated: a link that every majority needs, at five times its load | The longest wait, s |
| --- | --- |
| Nothing passes | 4.2 |
| All that has no data passes | 8.3 |
| That, but for heartbeats | 9.9 |
| **That, but for acknowledgements** | **3.0** |

On `small.toml`, with both builds running at once, a request took 475, 503 and 504 µs of CPU, against 487, 506 and 513 before.

## Decision

- **The kernel holds about 25 ms of a full link's data,** by `TCP_NOTSENT_LOWAT`. The limit is a quarter of what TCP has delivered between two inspections, and at least 64 KiB. It falls only while the socket stays backlogged, and otherwise doubles. So a link that keeps up has none.
- **The rest waits in two lanes,** before it is framed and sealed, so TLS sees one ordered stream. A connection with less than a batch queued uses no lane, and classifies nothing.
- **Each volume's messages keep their order.** A vote, or a record that is not I/O, takes its volume's earlier messages along. Other small messages pass only if their volume has none waiting, so that no guest can gain a place for its writes.
- **Marks, heartbeats and news of salvages are never passed,** since what follows may count on them.
- **Each round has all that is urgent, and at least one message of the rest.** So heartbeats get through only while data does.
- **An acknowledgement passes only if a new epoch or a change waits for it.** The follower marks those, in a field that is not encoded.

Only the sender reorders, so the wire is unchanged and older peers take part.

## The store

A position in the log is an address, so a vote can't pass what the store has taken without a new format. The cure is the same as in the socket: the store takes writes only while it has less than two full commits unwritten, and the rest waits with its volume.
That was built on an early form of the sharing between a shard's followers and its targets, which it needs. A target whose followers outrun its own drive was exempt.

| One run each | Without the bound | With it |
| --- | --- | --- |
| Simulated, drives of 1.5 MB/s: the last new target is ready after, s | 11.1 | 4.8 |
| The same: the longest wait with a kill; with a transfer | 22.6; 22.4 | 16.0; 13.6 |
| Simulated, 6 MB/s: the longest wait with no fault; with a kill | 1.9; 5.9 | 2.2; 4.6 |
| The case of [T980](bugs/T980-elections-run-in-circles.md): the longest wait after the kill | 5.1 | 4.7 |
| `finish_gives_up_under_load` ([H965](bugs/H965-finish-gives-up-under-load.md)) | 503 for 30 s | 200 at the first call |

Three overloaded streams of 1 MiB writes took the same CPU either way: 7.5 to 9.0 ms a write with the bound, and 7.8 to 9.2 without.
It is not in yet. It failed a scenario in `bad_reads.rs` that passes without it, which was not traced, and the other scenarios were not all run. So the [patience of elections](patient-elections.md) is still needed.

## What stands in the way

- A write that its target dies with has waited in one queue, and then waits in another. That is most of the simulated 16 s, where three nodes also become two.
- The last new target still needs 3.6 s there. We guess that this is the entries that a survivor lacks, on a connection with a fifth of its link. It was not traced.
- What is in flight, in a switch's queue or in the receiver's socket can't be passed. Nor can a message that has begun, which may be 1 MiB.
- The limit falls only after two inspections, 100 ms apart. A sudden flood can fill the socket once before that.
- A shard that leaves a host's socket unread leaves its changes of owner there too.

## What went wrong

- We took it for granted that acknowledgements should pass. But their wait was what held back the targets behind a full link. Without it their hosts, with four connections, took the link from the one that brought appends.
- With so little in the socket, TCP's round trip no longer showed a narrow outgoing link ([T1503](bugs/T1503-a-narrow-node-keeps-its-targets.md)).
- The first limit came from TCP's pacing rate. That says what the path could carry, and not what a slow reader takes, so it was replaced by the bytes delivered.
- A TCP sample told credit how long the sender's own queue was (29c78afe). Refusing turns by that gave 7.0 and 7.3 s against 6.8 without, so it was removed.
