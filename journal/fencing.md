# Fencing: what reservations taught us, and where the check goes

## The problem

For a few seconds two hosts hold one disk, and one of them may wake from a pause with writes in
flight. SCSI and NVMe persistent reservations are the usual answer.

## What we took from them, and what not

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

## Where to check: at the end of the log, or at apply

The starting design has the target check each write against the state at the end of its log, before
appending. That needs a second, speculative copy of the ownership state, rolled back when the log
is. It also leaves refusals outside the log, and each of those would then need its own proof that
the epoch still stands: a deposed target that tells the true owner EPERM destroys a file system.

We check when a committed entry is applied instead (`Ownership::write`). Every answer to a record,
refusals and duplicates included, is then a function of the committed log, and there is one copy of
the state. The cost is that a zombie's writes and a failover's resends take journal space before
they are found out. Both are bounded by the host's window, and both are rare. This was chosen by
reasoning; there was no speed to be had either way.

## Two details that the first sketch lacked

- **Former owners are remembered** (the last four). A source whose write landed just before the
  switch, and whose answer was lost, resends it. Telling it EPERM would be a wrong answer: the data
  is there. It now gets `Repeated`.
- **Running out of space can't use up a sequence number,** or a resend would look like a duplicate
  and be acknowledged. So the refusal stays outside the log, under a confirmed epoch, and the host
  opens a new session before it reports ENOSPC.

## A claim that is heard of late

[The independent check](independent-check.md) saw 19 writes get EIO, once in about 8,500 moves. They had landed behind
the claim on the lead volume. A controller finished the move and made the next before the agent had claimed the
other disks, and a former owner's claim was answered `Fenced`. The agent took that for a torn switch.

| Option | Verdict |
| --- | --- |
| EPERM | A lie: eight of the 19 were read later. |
| The next move waits for the agent | A dead host would then hold its VM. |
| **A former owner's claim is `Repeated`** | Chosen. It is true, and changes no state. |

P6 asks that the source be fenced on every disk before a write is acknowledged, and a claim that once took effect
did that for good. P2 is about when writes are applied, which is as before. So what landed is acknowledged, and the
rest gets EPERM. The model check now requires a claim to be refused only if it never took effect. The simulator used
to take any EIO of this kind for a fence, and now wants the generation to have been forgotten. Both fail without the change.

## An `Open` says how far the last session got

On a full volume the independent check saw a trim get EIO at a switch, where the interface promises EPERM. A write before it
had been refused for room. A late copy of that write could still land, and then the trim too, so the agent did not know
its fate. It simply sent the trim again in a new session. If that was fenced, EPERM might have been a lie.

| Option | Verdict |
| --- | --- |
| EPERM, and document that it may have landed | It weakens the one refusal that clients rely on |
| Fill the refused write's number with a no-op, and keep the session | If the no-op is `Repeated`, nobody knows which of the two landed. That leaves the same doubt about a refused edge |
| Remember the last session's count in each holder | It works, but adds state |
| **Numbers go on across sessions, and `Open` is answered with the next** | Chosen. No new state, and a former owner can be told too |

So there is no doubt left, and less code. A refused write whose copy did land now succeeds. A trim is sent again only
if it didn't land, so later writes need no longer wait for the trims that they overlap. The simulator's judge has lost its
excuse for this EIO, and the model check compares each such answer with the writes applied. Old journals would replay
differently, so a node's folder has a new version.

A review found a hole. A former owner was told the count whichever session it named. So an agent that a later run had
replaced, but that had yet to stop, could take that run's writes for its own, and acknowledge one that never landed. The count
is now told only to the session that stopped at it. A replaced agent answers EIO for the writes that it had abandoned.

A later review found that a session could come back. An agent whose `Open` had landed unanswered, and been replaced by
a second agent's, opened again under the same id. A late copy of the other's `Open` then fitted once more, and the other's next write
was `Repeated`, and so acknowledged, on the strength of this one's. Each try now has a new id. The model check had taken that for granted,
and the simulator never runs two agents as one host, so the test is a story.
The id is counted up. Drawing it at random shifted the simulator's dice, and seed 91179182 no longer met the bug that it is kept for.

## Partial blocks

The starting design had nodes journal a partial block whole. Only the owner writes, so its agent can widen a
512-byte write by reading the block first, and nodes then see only whole blocks. That takes a read
and a wait out of apply, which can stay synchronous and in memory. A sub-block write costs two round
trips; guests with 4 KiB file system blocks rarely make one.
