# Withdrawn writes

**Status:** current.

## Problem

A target logs a write by its peers' last heartbeats. If they have no room when it arrives, the entry can be neither committed nor refused, and the volume hangs ([H160](bugs/H160-two-full-followers.md)).

## Options

| Option | Verdict |
| --- | --- |
| Bound what all targets have in flight by each follower's margin | Not built. It needs a new message, and fails when another program fills the disk. A node of 200 MiB has about 15 MiB of margin for any number of targets |
| The target lets the others elect one of themselves | Safe by Raft alone, but needs both of them up |
| The target drops its uncommitted entries | Works with one follower down, but only for entries of its own epoch |

## Decision

The third where it is safe, and otherwise the second ([`withdrawal.rs`](../crates/core/src/replication/target/withdrawal.rs)).

Only an epoch's target counts copies in that epoch. So if it has not committed one of its own entries, and never leads that epoch again, nothing rests on its copy.
To drop that is the same as to be killed before flushing it, which the protocol already allows. A follower that has the entry may still win, and commit it.
The host therefore reports ENOSPC only once a new session has been committed, as it always did.

An entry of an earlier epoch may have been committed, so the target keeps it, and does not stand for 3 s.

## What went wrong

- We thought of dropping older entries too, if no follower had acknowledged them. But a full follower does not acknowledge a write that is sent again, even if it has it.
- The first test of older entries restarted only the target, and passed without the fix: the followers had elected one of themselves. With all three restarted it found H160's second cause.
