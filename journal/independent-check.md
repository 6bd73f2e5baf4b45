# The independent check

[`check/`](../check) was written from the brief, the documents and the binary alone. Its README lists
the promises, how each is checked, and what is left out. This page lists the runs with faults,
failures included. The load is light, one or two thousand requests a second on 15 volumes, so they say
nothing of overload.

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
