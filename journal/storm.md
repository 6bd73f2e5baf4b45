# The storm: no target change, even when CPU is short

**Status:** current.

**Problem.** `storm.toml` changed 4,006 targets on a contended machine, although its glitch touches no
node. The report did not say why. It now gives each node's changes with their reasons, and
`workloads/storms/` has the same counts with little data. Those showed two causes. That the 4,006 had
the same ones is likely, but was not seen.

## A busy shard took its disk for slow

With the data in memory, 826 targets were handed over "from a slow disk". A flush is timed from one turn
to another, and a log of long turns showed turns of 60 to 170 ms beside flushes of 50 to 190. Peers
whose latest flush happened to be quick then looked eight times better.

Now a beat that is late by a third of the flush time starts the count again, and a peer is judged by
its worst recent flush. Lateness needs nothing from the driver, and covers both long turns and waits
for a core.

## A starved shard was taken for dead

At a load average of 190, 2,409 targets changed, most because both followers had lost them.

- *A longer silence for all* would be added to every silent failure's stall.
- *A thread for beats, at high priority,* would call a stuck shard alive.
- **Chosen:** a shard that is itself late waits longer, as in Lifeguard's local health: eight times its
  lateness beyond 20 ms, up to 2 s, fading by half in under two seconds. Whatever starves one node in
  a storm starves its peers too. A refused connection still counts at once.

The price is a slower failover from a silent node while the survivors are starved: over 2 s in the
simulator's story. That story failed while the slack was counted twice, and later had its pause
lengthened, since it also passed with no slack at all. A target that is
starved alone for 400 ms is still replaced, as it should be. We have not run at a load of 190 again.

After both, the full storm changed no target at a load average of about 100, nor did the light ones
at 55 to 110, beyond those of nodes that were lost.

## The second after the glitch

The packets are really gone for about 3.2 s, since the filter takes time to come and go. Then 7,800
connections need handshakes, and 48,000 requests are waiting.

- In the glitch, hosts used ten cores on dialling and on timers. Silent dials now take turns, and the
  first that gets through sets the rest going. A disk with nobody to ask sets no timer.
- Hosts sent 410,000 `Locate`s. They now try the old target first, and send about 90,000.
- A shard took four steps of handshakes in a turn, however long the turn. That now grows with the bytes
  read. This one is from reading: the machine was too noisy to show its effect.

The longest stall is now 4.16 s on a quiet machine, **which misses the 4 s**, and 5.9 s on a contended one.

**Tried and dropped:** sending each disk's backlog oldest first, a slice at a time. It gave 4.73 s
against 4.99 in one noisy pair of runs, and caught up more slowly. In both, little was answered in the
first 0.7 s, which pointed at the handshakes.

## Resuming sessions

- *Keeping the old connection in the race* wins too seldom. Linux lets us cap TCP's backoff at a second and
  no lower, and has no call that makes it send again now. A new connection is there within 70 ms.
- *Sealed tickets* need no memory, but rustls's keys last for hours, and a connection may be months old.
- **Chosen:** each acceptor remembers its sessions, and each dial keeps its own ticket. There is still a
  fresh key exchange, but no signature. The session holds the certificate, so revocation is checked as
  before; a test has each end try to come back with an earlier session.

We had no quiet machine large enough for the whole storm. On one of 8 cores, 600 agents and 3 nodes give
each shard the storm's handshakes and load. In turns, the longest stall was 3.64 and 3.59 s at 315d285, and
3.52 and 3.54 s with resumption. That is a tenth of a second, where the whole storm lacked 0.16. What
remains has no peak in a profile: waking up, dialling, and touching fresh memory.

The whole storm was run only beside heavy builds. With its shards pinned to cores that those also used, it
stalled for 4.8 s before and 4.2 s after, and 5,324 and 1,033 targets changed; in the run that we looked
at, one starved node had lost them. Unpinned, at a load average of 80 to 140, no target changed. But it
stalled for 6.3 s in one run, and in another (315d285) for 30 s, **which broke P4**. The benchmark's own
driver was up to 15 s late there, and the agents took most of the CPU that there was.

## Idle

A node with 10,000 replicas used 3.9% of a core on a contended machine, and a profile of the glitch
pointed at the census. That now passes over replicas that are at rest. It is 2.2% on a quiet machine;
the two figures were not taken alike.
