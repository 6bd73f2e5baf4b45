# The host agent: each write lands once, and in order

**Status:** current, but for its timers, which [one estimator](host-timers.md) replaces.

## Problem

The agent (`crates/core/src/agent`) must hold a VM's I/O through any outage, land each write once, and make the switch in two commits.

## Options

These were settled by reasoning.

### Partial blocks

Nodes take whole 4 KiB blocks, so a 512 B write is a read, a patch and a write. It goes wrong if any
other write to the block lands between the read and the write.

- *A lock for each block, with a list of the writes parked on it.* Unrelated writes pass each other.
  But on paper a large write that is parked on two blocks could be put back ahead of the second
  block's widened write, which would then overwrite it with a stale base; and a 1 GiB trim could be
  parked for ever under a stream of small writes.
- *One queue, whose head waits while it overlaps a block that is being read* (chosen). Reads for
  different blocks still run side by side. No write overtakes another, which also means that one
  left behind by a client that has reconnected can't land on that client's newer data.
  Some writes now pass those that they don't overlap: see [order-of-writes.md](order-of-writes.md).

### Sharing the agent's memory

A disk may hold half of what is free in the agent's 32 MiB window: the dynamic threshold that
switches use for shared buffers. A fixed share for each disk wastes the window when one disk is busy,
and first come, first served lets one unavailable volume stop the whole host. A disk with nothing in
the window may always take one request, so the bound is 32 MiB and one request for each disk.

## Decision

Writes land in the order of their numbers, so a partial write whose block is covered by a write in
flight takes its base from that write and reads nothing. Eight sequential 512 B writes cost one read.

When a target steps down it turns away everything that it holds, and each of those answers is a
reason to resend. A tag therefore carries the round in which it was sent. Only the first doubt of
the current round counts, while a final answer counts from any round. Every doubt takes the same
path: stop sending, ask the replicas with `Locate`, and resend once the target has spoken for itself
or a newer epoch is known. Hearsay about the same epoch is not enough, or a follower that still
believes in a lost target would make the agent send its payloads there every few milliseconds.

An epoch is adopted only together with a target. A candidate's higher epoch may never have one, and
an agent that adopted it would ignore the working target for good.

`Fenced` on write *n* ends *n* and all after it. Earlier ones wait for their own answers: they may have landed just in time, and EPERM for a write that a reader can see would be wrong.

A request of several pieces is not atomic. One that straddles the switch may land in part, before
the new owner's claim, and be answered EPERM.

Each race is a transcript in `agent/tests`, with the real `State` deciding every outcome. Six rules
were then broken on purpose, one at a time (the wait for a block being read, the wait for the claim,
the latest base in flight, the round in a tag, the growing patience, the restart of timers after a
stall), and each made at least one test fail.

## What went wrong

- A trim behind a write that was refused for room was tried again. The simulator showed that it could land, meet the fence on its second try, and be answered EPERM. [A session's end](fencing.md) now says what landed.
- If the lead volume's claim is committed and another's is refused, writes that landed on the lead get EIO, since either other answer would be a lie. That once took only a quick second move, and
  [now takes five](fencing.md#a-claim-that-is-heard-of-late).
