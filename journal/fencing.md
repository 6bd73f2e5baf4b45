# Fencing: the generation rides on each write, and is checked when it is applied

**Status:** current.

## Problem

For a few seconds two hosts hold one disk, and one of them may wake from a pause with writes in
flight. SCSI and NVMe persistent reservations are the usual answer.

## Options

### Reservations and tokens

Reservations have the right shape: the target, not the initiator, enforces who may write, and a
newcomer can preempt without the old holder's help. Three things about them are wrong for us.

- **A write doesn't carry the generation.** It is judged by which initiator sent it. After A→B→A, a
  write that A's first VM left in a buffer is A's write again. So each of our writes carries its
  generation, and an export is bound to one generation for life.
- **A plain preempt doesn't wait for commands in flight.** We put writes and changes of owner in one
  log, so there is no "in flight" between the check and the write.
- **A preempted host may register again.** Ours can't: only a controller offers, `highest` never
  falls, and a generation is bound to one host's certificate.

Fencing tokens, as lock services hand them out, have the remaining gap: the resource learns of a
new token only when its holder first uses it. A VM with three disks could then be fenced on one and
not on the others. The lead volume's log decides for all of them, and the destination acknowledges
nothing until every claim is committed.

### Where to check

The starting design has the target check each write against the state at the end of its log, before
appending. That needs a second, speculative copy of the ownership state, rolled back when the log
is. It also leaves refusals outside the log, and each of those would then need its own proof that
the epoch still stands: a deposed target that tells the true owner EPERM destroys a file system.

We check when a committed entry is applied instead (`Ownership::write`). Every answer to a record,
refusals and duplicates included, is then a function of the committed log, and there is one copy of
the state. The cost is that a zombie's writes and a failover's resends take journal space before
they are found out. Both are bounded by the host's window, and both are rare. This was chosen by
reasoning; there was no speed to be had either way.

### A claim that is heard of late

[The independent check](independent-check.md) saw 19 writes get EIO, once in about 8,500 moves. They had landed behind
the claim on the lead volume. A controller finished the move and made the next before the agent had claimed the
other disks, and a former owner's claim was answered `Fenced`. The agent took that for a torn switch.

| Option | Verdict |
| --- | --- |
| EPERM | A lie: eight of the 19 were read later. |
| The next move waits for the agent | A dead host would then hold its VM. |
| **A former owner's claim is `Repeated`** | Chosen. It is true, and changes no state. |

### A write that was refused for room

On a full volume the independent check saw a trim get EIO at a switch, where the interface promises EPERM. A write before it
had been refused for room. A late copy of that write could still land, and then the trim too, so the agent did not know
its fate. It simply sent the trim again in a new session. If that was fenced, EPERM might have been a lie.

| Option | Verdict |
| --- | --- |
| EPERM, and document that it may have landed | It weakens the one refusal that clients rely on |
| Fill the refused write's number with a no-op, and keep the session | If the no-op is `Repeated`, nobody knows which of the two landed. That leaves the same doubt about a refused edge |
| Remember the last session's count in each holder | It works, but adds state |
| **Numbers go on across sessions, and `Open` is answered with the next** | Chosen. No new state, and a former owner can be told too |

## Decision

- The fence is checked when a committed entry is applied.
- **The last four owners are remembered.** A source whose write landed just before the switch, and whose answer was lost, resends it. EPERM would be a wrong answer, so it gets `Repeated`.
- **A refusal for room uses no sequence number,** or a resend would look like a duplicate and be acknowledged. It stays outside the log, under a confirmed epoch. The host opens a new session
  before it reports ENOSPC, and that answer tells it what landed.
- **Nodes see only whole blocks.** Only the owner writes, so its agent does the read-modify-write for a 512-byte write. Applying then needs no read. Such a write costs two round trips, and guests rarely make one.

## What went wrong

The first sketch had neither former owners nor the rule for room. Two later holes each acknowledged a write that never landed, and reviews found both:

- A former owner was told the count of writes whichever session it named. An agent that a later run had replaced could take that run's writes for its own.
- An agent whose `Open` had landed unanswered, and been replaced by a second agent's, opened again under the same id. A late copy of the other's `Open` then fitted once more. Each try now has a new id.
  The model check had taken that for granted, and the simulator never runs two agents as one host.
