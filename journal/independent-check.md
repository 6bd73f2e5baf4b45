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

## Full devices, lost files and missed creations

A third reader, also without the source, listed the promises again and reviewed `--heavy`. Its only
change to the rules was a new one, that a detach fences. Two things could pass in silence, and now fail:
read-backs whose drain was refused, and a counter that has gone from the metrics. To see that it can
fail, two nodes were paused for 11.5 s with no outage entered (257 stalls reported), and every disk was
put back by 4 s (886 lost writes or stale reads, 1,234 of owners out of order, and more).

Six faults are new: a device that another program fills, the same with a second node's death, a deleted
file, a shortened file, a follower on too narrow a link, and a node that missed a VM's creation and must
then stand in for another. The device that is filled is in memory on one machine, and ext4 on six.

All runs are heavy, with four nodes of two shards unless noted. The trials' build preceded 299b97f.

| Commit | Where, seed | Minutes | Requests | Moves | Longest stall | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Trial | In memory: 327493 (the old faults); 895031 and 577738 (new ones, the last on 3 nodes) | 12.5 | 4,741,874 | 2,788 | 7.4 s | Passed |
| Trial | In memory, 406227 (the new faults) | 4 | 1,533,995 | 931 | 2.3 s | **Failed:** trims refused |
| Trial | Six machines, 27150 | 4.5 | 1,679,695 | 913 | 3.8 s | **Failed:** a creation refused |
| 299b97f | Real disk, 176700: 158 faults of all 35 kinds | 30 | 10,272,421 | 6,387 | 5.8 s | **Failed:** a volume never written |
| 299b97f | Six machines, 81285 | 13 | 4,241,768 | 2,651 | 6.2 s | **Failed:** a call of 10.1 s |
| 279f60a | Real disk, 459296 | 13 | | | | Stopped to make room for the next build; not judged |
| 279f60a | Six machines, 68614 | 13 | 4,039,766 | 2,787 | 8.8 s | **Failed:** 19 writes got EIO |
| **3cd3988** | Six machines, 6247 | 10 | 3,427,598 | 2,154 | 4.9 s | Passed |
| **3cd3988** | In memory, 847207 (a full device and a death) | 1 | 561,606 | 341 | 1.0 s | Passed |
| **3cd3988** | Real disk, 343238: 126 faults of all 35 kinds | 23 | 7,844,921 | 4,746 | 5.1 s | **Failed:** a volume never written |

P1 to P7 held in every run that was judged. Each 13 minutes on six machines had power lost on one node
(3 times, once with its device full), on all nodes at once (7), and on the controller (4); 5 partitions,
a narrowed link, killed agents, and two nodes destroyed, one of them replaced. The 10 minutes had the
same kinds, with 2, 4 and 2 losses of power and 4 partitions. There the drain before the narrowing was
refused, 43 s after the last cut between nodes, so that link was narrowed under a node that may have had targets.

**Why that drain was refused is not known for sure,** since only its status was recorded. The check's tenant had deleted
a volume and made another 0.6 s before the answer. A drain took one look at each volume, and one that is being created or
deleted has no current follower just then. Beside such churn, three drains in a row met a false refusal in two tries of three. A drain
now looks again for a second, and logs the replicas' conditions if it refuses. The other guess was a follower that never
counts as current again. 25,000 seeds, which were made to demand that under load, had none, nor had five stops of real nodes.

**Trims got ENOSPC on a full volume,** though they are promised to go on: 32 that weren't aligned to
4 KiB, and one that was queued among refused writes. [The system was fixed](bad-disks.md#trims-on-a-full-volume),
and no trim has been refused since. That run also failed 33 zeroings, to which nothing was promised; the new
fault now allows that.

**A guest that lost its disks just after winning them got EIO.** It came once in about 8,500 moves on separate machines. A destination sent its first writes, and its
claim on the lead disk won. Before it had acknowledged anything, 0.17 s later, the next migration
switched. Its first 19 writes to the lead disk got EIO, and all its others EPERM. Eight of the 19 were
read later, so EPERM would have been untrue. No data was wrong, but the promises as they stood allowed
such an EIO only after five later owners. [It was fixed](fencing.md#a-claim-that-is-heard-of-late) after 3cd3988.

**The other four failures were the check's own.**

- A creation got 507 while a rack's only node was full, which the interface allows. The check
  [now accepts that, at such times only](replaced-tests.md#the-independent-checks-tenant-on-a-full-device).
- Twice, one of the tenant's short-lived volumes had every write refused, and rightly. The judge
  wants every volume written. Its rule stays, and the tenant now waits for room. Only the one-minute run had that change.
- A call was sent 0.1 s before the controller lost power. The check waited out its own 10 s on the dead
  connection, and the repeat was answered at once. The controller's downtime hadn't been entered as an
  outage. With it entered the same record passes, and the later runs had it entered from the start.

The stall of 8.8 s was a read of 32 MiB in the read-backs, when every disk is read at once, and no fault's.

Once, by hand, a host was cut off and revoked, and then let back at the nodes but not the controller.
Its write was never acknowledged or applied. The same cut without the revocation ended in success, and the
nodes counted resumed sessions.

**Not covered:** scale, two full disks, a lasting overload of a link that a majority needs, reads that fail,
a drive's volatile cache, etcd, and the rest of the list in the check's README.

## Bulk fills, hurried moves and growth

The check now copies an image in while nodes crash, moves destinations on as they send their first writes, and
fills two devices at once. The nodes' counters show that they primed segments and sent blocks round the journal again.
The judge is unchanged. All runs had `--heavy`.

| Commit | Where, and seed | Minutes | Faults | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0d080ff | In memory, 61996 | 32 | 124 of 37 kinds | 11,505,403 | 8,216 | 1.3 s | Passed |
| 0d080ff | Six machines, 73519 | 10 | 20 | 3,712,686 | 2,605 | 4.5 s | **Failed:** three EINVALs |
| **137f610** | In memory, 872264 | 32 | 126 of 38 kinds | 11,256,978 | 7,755 | 4.8 s | Passed |
| **137f610** | Six machines, 73519 | 10 | 21 | 3,671,165 | 2,599 | 4.3 s | Passed |

P1 to P7 held in all four, and no request got EIO. Each run on six machines had power lost on all nodes at once
(9 times, 4 of them in the fill), on one node (5, with 2 in the fill) and on the controller (once, and then twice);
4 partitions; and a node destroyed and replaced. In the first, no segment was primed, since the devices were too
small for segments of 16 MiB. So the second gave nodes a lower `capacity`, and an image of 1.25 GiB in place of 3, and they did prime.

**A volume's growth was answered before its host knew of it.** The controller had just restarted, and the agent hadn't
redialled it. New connections still had the old size, and requests beyond it got EINVAL. The fault `grow-unheard`
was written for this, and fails on 0d080ff at once. Since 137f610 the call gets 503 until the host has heard.

**In a trial, a trim and a zeroing got EIO,** in 70 s without room. Each came from a source that was losing its disks, just after
a refused write. The limits allowed that of a trim, and now name zeroings too. The judge allows neither, so `--heavy` can fail on it.
That trial wasn't judged: the first version of `fill-two-devices` overfilled the nodes, and then emptied a second disk before the
first was rebuilt. It now writes half as much, and deletes that first.

**Not covered:** a drive's volatile cache, a slow real disk under the long runs, scale, etcd, and the rest of the list in the check's README.

## Moves on full volumes, and slow disks

Another reader without the source listed the promises again. Two had no check: that reads, trims and changes of owner
go on without room, and that a request of one piece which gets EPERM has not landed. The judge now has the second.
For the first, `move-while-full` has VMs trim behind refused writes and move without pause, while agents restart. A run
now also fails if a fault misses its aim, and `lose-claims-answer` excuses the waits of the deaf host alone. All runs had `--heavy`.

| Commit | Where, and seed | Minutes | Faults | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5cb0f31 | Trials in memory, 165783 and 244161 | 5.5 | Two full devices | 2,424,969 | 1,999 | 1.1 s | **Failed:** no ENOSPC |
| 5cb0f31 | Trials in memory, 278072 and 101222 | 4 | The same, with a larger image | 2,812,352 | 2,309 | 1.2 s | Passed |
| 5cb0f31 | Six machines, 92766 | 10 | 23 | 3,610,315 | 2,425 | 3.6 s | Passed |
| 5cb0f31 | In memory, 429789 | 20 | `move-while-full`, 10 times | 7,239,465 | 6,536 | 2.5 s | Passed |
| 5cb0f31 | In memory, 188468 | 31.5 | 132 of 39 kinds | 11,471,307 | 8,535 | 4.2 s | Passed |
| **b537c0b** | In memory, 627285 | 18 | 85 of 39 kinds | 6,532,981 | 4,750 | 2.6 s | Passed |
| **b537c0b** | Six machines, 92766 | 10 | 23 | 3,722,675 | 2,453 | **9.0 s** | Passed |

P1 to P7 held in all, and no request got EIO. In the three long runs in memory, 743 trims and zeroings got EPERM within 50 ms
of a write's ENOSPC on the same disk. Each run on six machines had power lost on all nodes at once (9 times), on one node (5) and on the
controller (2); 4 partitions; a node destroyed and replaced; all disks held to 100 MiB/s for a minute, and one to 25 MiB/s for 25 s.

**One slow disk stalled a VM for 9.0 s.** Its node was the target of 10 of the 12 busy volumes, and the other disks were
sound. It handed them over only 13 s after it was slowed. That is within P4, but not by much, and the design has a slow disk delay
nothing. In the run before, no write took over 1.1 s under that fault; where the targets were then is not known. ([It has since been mended.](one-slow-disk.md))

**Two full devices need not draw an ENOSPC.** In the first trial `fill-two-devices` drew none while they were full, and in the second
`move-while-full` drew none in 90 s. An image of 256 MiB wrapped round within the space that the nodes had in hand. So earlier passes of that
fault may have shown less than they seemed to. The image now has 1 GiB, and the 11.5 s begin at its first refusal. The wait for that is no outage.
The second trial was also cut short, on a machine without `nft`, and the 128 requests that were closed as it ended count as errors there.

**Not covered:** two agents that run as one host, which is what b537c0b changes; full volumes with a loss of power; a cleaner that is behind for
longer than a minute; a limit on changes of target while devices are full (up to 6 were seen in one fault, which also restarts two nodes twice); and the rest of the list in the check's README.

## After the fix for unreadable pages

The same check ran once more, unchanged and with `--heavy`. No request got EIO.

| Commit | Where, and seed | Minutes | Faults | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **f89d195** | In memory, 315166 | 11 | 56 of 39 kinds | 3,889,621 | 2,852 | 1.8 s | Passed |
| **f89d195** | Six machines, 92766 | 5 | 6 | 1,730,679 | 1,199 | 5.9 s | Passed |

The second shows less than the earlier ones. Only two of its faults fell under the main load: power lost on one node, and on all. The
other three losses of power, and the partition, came while the image was being copied or read back. The stall of 5.9 s was not traced.
Neither run makes reads fail, so only the simulator and the store's own test reach the fix itself.

## Hung disks, piled targets, and a node that loses packets

Another reader without the source listed the promises again, and added three faults. `crash-loop-agent` kills an agent as it opens its sessions.
`delay-old-agent` lets a dead agent's last writes arrive after its next run is at work. Its first version missed its aim, since the kernel
discards them, so the check now keeps those connections open. `narrow-targets-link` piles targets on a node by draining the others, and
then gives it 5 MB/s. The judge and the old faults are unchanged. All runs had `--heavy`, and "one machine" was a virtual one of 8 cores, on its disk.

| Commit | Where, and seed | Minutes | Faults | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trial | In memory on busy cores, 174179 | 2 | The new three | 543,857 | 425 | **13.6 s** | **Failed:** `narrow-targets-link` |
| 617b836 | One machine, 689114 | 1.3 | `narrow-targets-link`, 3 times | 592,530 | 394 | **9.9 s** | Passed, with only 6 to 10 of 27 targets on that node |
| 617b836 | One machine, 550303 | 31.5 | 133 of 41 kinds | 12,511,594 | 9,258 | **10.5 s** | **Failed:** `lossy-node` |
| 617b836 | Six machines, 8818 | 12.5 | 21 | 4,599,694 | 3,109 | 7.3 s | Passed |
| affe498 | Six machines, 8818 | 9.5 | 15 | 3,352,331 | 2,297 | 6.3 s | Passed |
| affe498 | One machine, 543718 | 4.6 | Loss for 25 s, 5 times | 1,610,461 | 1,034 | **24.2 s** | **Failed:** loss of 30% |
| affe498 | One machine, 550303 | 31 | 128 of 41 kinds | 12,177,713 | 8,834 | **11.6 s** | **Failed:** `lossy-node` |
| **f7dcf90** | One machine, 747950 | 11 | 47 of 41 kinds | 4,296,798 | 3,062 | 1.5 s | Passed |

Only P4's 10 s was ever broken. No answer was wrong, and no request got EIO. Some trials of under a minute are left out.

**A node that loses many packets keeps its targets, and that breaks P4. It is not fixed.** In the first long run, the lossy node was the
target of all 27 volumes. None left it in the 11.5 s, its connections were redialled throughout, and 69 requests waited over 10 s. No other fault
of that run stalled anything for over 1.6 s. In the second, 315 requests waited over 10 s, and the other faults stayed within 2.2 s.
The record doesn't hold the rate of loss, so a throwaway variant tried each for 25 s, with all targets on the node.
The longest wait was 1.0 s at 2%, and 3.5 s at 10%. **At 30% it was 24 s in both tries: as long as the loss.** Only 6 and 18 targets left.
The fault draws its node and its rate, so a run that passes shows no cure. See [narrow-links.md](narrow-links.md#a-target-behind-a-link-that-drops-packets).

On six machines every fault fell under the main load. Power was lost on one node (3 times, and then once), on all (4 and 3) and on the
controller (2 and 2). There were 5 and 2 partitions, of which 2 and 1 were one way, and each run had a node destroyed and replaced.
Before the faults below, drains made the victim the target of all 12 busy volumes, or of the 6 that it held.

| Fault | Busy targets there | They left after | Longest wait: 617b836 | affe498 |
| --- | --- | --- | --- | --- |
| One disk at 25 MiB/s, which had taken 9.0 s | 12 | 1.7 to 2.5 s | 1.3 s | 2.2 s |
| One disk at 200 operations a second | 12 | 1.9 to 2.7 s | 1.9 s | 2.2 s |
| One file system frozen for 15 s | 12 | 1.7 to 2.5 s | 1.9 s | 1.8 s |
| One file system shut down, so that reads and writes fail | 6 | 1.9 to 3.7 s | 0.6 s | 0.7 s |
| One link at 400 Mbit/s each way | 12 | **They stayed** | 6.9 s | 6.3 s |
| The same, with another node off | 12 | **They stayed** | 7.3 s | Not run |

No volume changed its target twice in any of these. The last row showed that the limits promised too much: a target leaves only a link that is short on the way in.

**Not covered:** 30 minutes, or separate machines, on f7dcf90; that hand-over itself; two agents that run as one host; single blocks that can't be read; a drive's volatile cache; and the rest of the list in the check's README.

## A long write on disks that are late

On the new store, `--heavy` with seed 945273 **failed P4** in `fill-two-devices`. A write of 28 MiB took 10.4 s, and 24 requests behind it
up to 11.5 s. Other work was using the machine's disk, and its load was about 60.

**What the record shows.** Room had been given back 70 s before, and all four nodes were on the one real disk again. The last rebuild ended
4 s into the wait. No target changed, and nothing stopped: small writes to that target were answered at least every 0.5 s. But their median
rose from 25 ms to between 230 and 370, on both nodes that had busy targets, while reads took under 90. The long write moved at 2.7 MiB/s,
which is 512 KiB in 190 ms.

**The cause that is ours.** A volume may have 512 KiB uncommitted beside others, and a lane whose answers take over 150 ms narrows to one
piece. Both take lateness for a queue that sending less would shorten. So 32 MiB needed 64 to 128 round trips, even when urged on, however much
bandwidth was spare. A scenario with nothing but late disks shows it. Now `Urge` names a stride, a sixteenth of a write of over
4 MiB, and the host, the target and its lanes make room for that much.

| A write of 32 MiB, simulated, with each disk operation late by | Small writes' median | Before | Only the volume's window widened | With the stride |
| --- | --- | --- | --- | --- |
| 50 ms | 77 ms | 5.6 s | 2.2 s | 2.4 s |
| 80 ms | 130 ms | **14.5 s** | **14.4 s** | 3.5 s |
| 120 ms | 190 ms | **25.3 s** | **23.2 s** | 4.9 s |
| 200 ms | 590 ms | **44.9 s** | **41.9 s** | 7.4 s |
| 300 ms | 1.1 s | **46.4 s** | **46.4 s** | **10.3 s** |

Where bandwidth really is short, the neighbours pay. Beside four such writes on disks of 16 MB/s, a small write's longest wait rose from 0.25 s to 0.86.

**What it doesn't show** is why commits were so slow. The record has no flush times, and counters only from before and after the fault. So it can't
tell the shared disk from the store's own write-back, provisioning or `takes_writes`, nor say whether the disk had the bandwidth that a stride
needs. Commits were nearly as slow during the fault's first rebuild, before any device was full. The check has not been run again with this seed.

**Left:** a log of writes under 1 MiB waited 9.0 s in the same minute, at 2 to 8 writes a second. That looks like the longest bulk pause
beside slow commits, and a stride does nothing for it.
