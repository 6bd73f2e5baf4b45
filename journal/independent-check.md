# The independent check

[`check/`](../check) was written from the brief, the documents and the binary alone. Its README lists
the promises, how each is checked, and what is left out. This page lists the runs with faults,
failures included. Until [the last section](#under-heavy-load) the load is light, one or two thousand
requests a second on 15 volumes.

## Runs

On one machine, with data in memory, on cores that builds were using too. Stalls leave out the time
with no majority or no agent.

| Commit | Seeds and shape | Minutes | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Before 0b2f9fd | 1 (twice); 5 (3 nodes of 2 shards); 6 (maintenance) | 5 | 223,500 | 684 | 2.8 s | Passed |
| Before 0b2f9fd | 2; 3; 4 (disk faults) | 8 | 520,281 | 1,127 | 2.9 s | **Failed:** see below |
| 0b2f9fd | 2; 3; 4 (disk faults) | 9 | 423,937 | 1,207 | 3.4 s | Passed |
| 0b2f9fd | 11 (6 nodes) | 7 | 431,392 | 945 | 0.9 s | Passed |
| 0b2f9fd | 30 (349 faults) | 30 | 1,811,181 | 4,371 | 1.3 s | Passed |
| 5a3c623 | 12 (3 nodes of 2 shards) | 5 | 399,520 | 728 | 0.8 s | Passed |
| **678dfde**, after the last fixes | 1; 101; 102 (6 nodes); 103 (3 nodes, more load): 350 faults | 28 | 3,073,061 | 4,208 | 1.1 s | Passed |

On five virtual machines of two cores: three nodes, a controller with the embedded catalog, and one
with three agents and the check. They had the example configs and TLS, but no systemd.

| Commit | Faults | Minutes | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 5a3c623 | Power lost on one node (4 times), on all nodes at once (5), on the controller (2); 7 partitions | 5 | 471,846 | 822 | 4.2 s | Passed |
| **678dfde** | The same | 5 | 516,851 | 830 | 4.3 s | Passed |

Once all nodes lost power while one had been cut off for 6 s, and only it and one other came back.
Once the controller lost power with them, and the agents were killed. A partition of 4 s that left
the agents with one node wasn't entered as an outage, which accounts for stalls of that length. Each
record is judged with the list of outages. Without it both fail, on the killed agents' closed
connections and on calls that timed out while the controller had no power. A power loss
there drops unflushed writes but keeps direct ones, so it says nothing of a drive's own cache.

## What it found

**A node with a damaged checkpoint refused to start** (3 of the first 5 runs that flipped bits). It
said clearly what to do, and nothing was lost, but its volumes stayed degraded until an operator came,
while the documents promised repair. Since 0b2f9fd it sets the folder aside and rejoins as empty. The
30-minute run went that way three times. The check wasn't loosened. Three faults were added
meanwhile, so seeds 2 and 3 now deal another order.

No run saw a lost write, a stale read, a zombie's write, damaged data or a flapping target.

## That it can fail

Besides the doctored records in `check/tests`, one run put every disk of the cluster back by two
seconds, the catalog's and the agents' too, which no promise covers. The judge reported lost writes,
owners out of order, and two targets in one epoch.

## After that

Three more changes followed 678dfde: a rebuild's pace, a false EIO that the simulator found, and the
withdrawal of a change to resends. The same check, unchanged, then passed on c92396c, on one machine
(seeds 41 and 42, five minutes each). It passed again once the store wrote nothing ahead (seeds 43
and 44, four minutes each). After the last fix, to hand-overs, it ran only for the minute that
`make test` gives it. The runs on separate machines and the 30-minute run were not repeated.

## Under heavy load

A second reader, again without the source, listed the promises afresh. Nothing had checked deep queues,
large writes among small ones, old data under the reuse of space, the followers' copies, a volume's
life from creation to deletion, or the grace time. `--heavy` adds these, and loosens nothing.

Both runs are of **7e2c773**, on four nodes of two shards and 3 GiB, with 780 MiB of live data.

| | One machine | Six machines, with TLS |
| --- | --- | --- |
| Seed, minutes | 34868, 30 | 52817, 15 |
| Faults | 121, of all 29 kinds | Power lost on one node (4 times), on all nodes at once (9), on the controller (2); 9 partitions; 2 nodes destroyed, and one of them replaced |
| Requests; writes acknowledged | 9,017,507; 119.3 GiB | 5,066,227; 63.5 GiB |
| Moves; writes by fenced zombies | 5,769; 69,176 | 3,106; 38,216 |
| Volumes created and deleted | 425 | 297 |
| Replicas read back whole, of 81 | 76 | 78 |
| P1, P2, P3, P5, P6, P7, one target, atomic blocks | Held | Held |
| P4's 10 s; the longest stall | Held; 6.8 s | Held; 4.5 s |
| No error for an owner; no flapping; healing | Held | Held; no error, and healthy at the end (the rest isn't judged here) |
| Calls end within 10 s | Held | **Broken once:** 15.6 s |
| Verdict | Passed | **Failed,** on that call |

The one machine had its data on a real disk, which it shared, like its cores, with builds and tests.

**The slow call** was a detach. Its volume had been created while one node was cut off. A second later
all nodes lost power, and for 15 s only that node and one other were back. A volume's third replica is
set up by a working target, so this volume had no majority, though two of its three nodes were up. On
one machine the same steps held its writes too. [Now either of the two can set it up](old-disks.md#a-node-that-missed-the-creation).

**Large writes waited for seconds.** A two-minute trial of an earlier build, in memory on busy cores,
kept deep queues of large writes waiting for up to 9.7 s, and all that was behind them. The pause for
bulk writers was at its cap, at times with no node down. 7e2c773 urges such queues on. The longest
stalls are still theirs.

**Catching up is slow under hot writes.** After 11 s away, a node's volumes of 48 MiB took up to 40 s to
be current. On separate machines one was still catching up 87 s after its node was back, and for part
of that time `baton status` listed nothing as degraded. No promise sets a time, but a second fault
meanwhile finds one copy fewer. [Both have been worked on since](catch-up-by-version.md#under-hot-writes).

**Not covered:** scale, overload that lasts, full disks, a drive's volatile cache, etcd, and the rest of
the list in the check's README. The judge also still fails the EIO that the promises now allow for a
write resent after five later owners.
