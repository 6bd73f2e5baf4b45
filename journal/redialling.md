# Redialling: ask the kernel whether packets are lost

**Status:** current.

## Problem

TCP doubles its timeout from 200 ms, so it retries at about 0.2, 0.6, 1.4, 3.0 and 6.2 s:
a 3 s glitch can last 6. A new connection mends that. But a peer that is stopped, busy or pushing
back is silent too, and dialling it again and again only fills its backlog and costs handshakes.

## Options

- *Redial after any silence.* It can't tell the two apart.
- *`TCP_USER_TIMEOUT`.* It also fires on a zero window, so back-pressure would cut connections.
- *`TCP_RTO_MAX_MS`.* Its floor is one second, which is the whole budget, and it needs Linux 6.15. We
  set it anyway, to bound the backoff of window probes.
- *`TCP_INFO`.* A stopped process's kernel still acknowledges. So a connection is given up when TCP
  has timed out and is still unanswered 100 ms later. Only connections with bytes in flight are
  looked at. We chose this.

## Decision

Since [T24](turns.md) it gets 600 ms more. A connection that keeps losing packets is [waited for for longer](bugs/T7-a-majority-that-loses-packets.md).

A connect is tried anew after about 200 ms, since a lost SYN is repeated only after a second. One overdue connect stays open beside the later ones, for [distant members](health.md#what-went-wrong).
A handshake is waited for for 10 s, which spares a stopped peer's backlog.

**The end that gives up may not be the end that can dial.** A controller that closes a host's
connection during a glitch has its reset lost too. So diallers have TCP keep-alive at one second,
which costs the process no wake-up.

**Shards first.** After a total glitch two replicas elect a new target once they have heard each
other for 400 ms without it. Were the target's handshakes to queue behind those of 600 hosts, the
storm itself could change targets. So handshakes that we dialled, or that come from a node's
address, go to the front. This came from reading the election rule, not from a failure.

With real processes (6 nodes, 12 hosts, 1,000 IOPS, data in memory, one run each), cutting everything
off for 0.5, 3 and 30 s stalled I/O for at most 0.64, 3.16 and 30.23 s, and changed no target.

**A killed process** resets its connections. The redial is at once, then after 1, 2, 4… ms, since the
dying listener may still take the first. But Linux frees a process's memory before it closes its
sockets. Measured with a process that only touches memory, from SIGKILL to the peer's end of file:

| Resident | 4 KiB pages | Transparent huge pages |
| --- | --- | --- |
| 128 MiB | 17 ms | 2 ms |
| 512 MiB | 84 ms | 4 ms |
| 2 GiB | 277 ms | 12 ms |

## What went wrong

**A wrong guess: that the libraries' defaults were the fast curves.** A throwaway program put 600
hosts' endpoints and 12 shards' in one process, 7,200 links in all, and dropped every packet for 3 s
with nftables. Two seconds after the glitch only 4,404 links were back, and 45 s of CPU had gone.
perf showed P-384, which is the default of rcgen's keys and of rustls's key exchange on `ring`. With
P-256 and X25519 all 7,200 were back after 0.37 to 0.89 s (six runs, on a machine that was compiling
meanwhile), with packets dropped on input or on output. The glitch itself costs about two cores of
dialling. Sessions are now [resumed](storm.md#resuming-sessions), which spares the signatures as well.
