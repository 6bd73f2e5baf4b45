# Overload changed targets

**Found by** `workloads/faults/overload.toml`, on real processes and a busy machine: 16 of 48 volumes,
one node's share, changed target, though no process had stopped. The simulator had not shown it.

**Cause.** Beats share a connection with appends, and an echo was dated from when its beat was *sent*.
Under overload, logging showed beats queued behind as much as 15 MiB, and round trips of up to 716 ms,
against a limit of 400. So a peer that was heard from all the time counted as silent. The failure itself
did not recur in five more runs, since both followers must lose the target at once; the link from these
round trips to it is reasoned, not observed.

**Options.**

- Let beats pass the queue. They would still wait in the kernel's buffers at both ends.
- A second connection for beats. It doubles the sockets, and would call a peer alive whose data can't
  get through.
- Date an echo from its arrival. An echo rides on the peer's next beat, so that adds up to 50 ms to
  every failover.
- **Chosen:** date it from its sending, but count it as at most 100 ms old. Nothing changes on a quick
  link, and a slow one is lost only after 300 ms with no new echo.

A unit test in `peers.rs` holds it, and 2,000 simulated seeds passed with it.

## The same flapping gave a false ENOSPC

The first drains on a starved machine showed from 22 to 2,333 errors at the VMs, on a disk with room.
The report did not yet say which, so `workloads/flapping.toml` was written to provoke a suspect: a
target counted a peer that was out of touch as a peer without room. It learns that it has lost its
majority from an alarm, and with thousands of volumes those take many turns to ring. A write that came
first was refused, and the refusal stood if the peers returned before the alarm.

Measured with flapping of this kind: from 69 to 4,505 ENOSPC in seven runs of eight before the fix, and
none in five after it. A target now refuses only if a majority is in touch and too few of them have
room. That the drains' errors were these is likely, but was not seen.

**Still open.** With the whole cluster on one shared core, the same flapping stalled requests for over
10 s, and some targets changed. The likely cause: each time it loses its majority a target turns away all
that it holds, and the hosts' resends queue behind the first copies, whose answers nobody will get. Runs
with CPU to spare stalled for about a second. The workload is too sensitive to CPU to be part of
`make test`, so no test there guards the ENOSPC fix.
