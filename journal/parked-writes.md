# Parked writes

**Status:** current.

## Problem

Beside one full node, a replica that had been away for 3 s counted as full. So a restart of a node gave ENOSPC and paused guests, though two replicas had room ([W319](bugs/W319-enospc-while-a-replica-is-away.md)).

No design has all three of: ENOSPC only when two replicas are full; progress with any one node down; and two copies of each write.
With one node full and one away, a write that needs room has only one place to go. It must wait or fail.

## Options

| Option | Verdict |
| --- | --- |
| The target waits without end | Built, and undone. A host's writes land in order, so trims and overwrites wait too, and only trims can make room |
| The target waits for 9 s | Built, and undone. The same, with a stall of 10.4 s |
| The host parks the write without end | QEMU can neither pause nor migrate a guest whose write is held, and a dead node may take hours to replace |
| The host parks it until the replica has been away for 30 s | Chosen. That covers a restart, and by then the absent replica is losing its vote |

## Decision

A target has two answers ([`shortage.rs`](../crates/core/src/replication/target/shortage.rs)). `NoSpace` means that the replicas which lack room leave no majority.
`NoSpaceYet` means that one which is away, or slow to flush, could still make one. For the first 3 s it only drops the write, as before, since that resumes sooner and needs no new session.

The agent treats both as a refusal, and opens a new session, so that no copy can land late. After `NoSpaceYet` the write then goes back to its queue, with no number ([`parking.rs`](../crates/core/src/agent/disk/order/parking.rs)).
The queue's rule already keeps it ahead of whatever overlaps it. Each try costs a session, so a disk tries one parked request every 500 ms, and sends all once that lands.
The agent also parks nothing for over 30 s, since a new target counts an absence afresh.

The edge of a trim is a write, and is parked like one. The new answer needs version 21.

## What went wrong

- The design named three tests that would need replacing. There were eight, and two judges of the simulator, since each demanded ENOSPC within 10 s beside a full node and an absent one.
- A full target that was cut off from one follower parked writes, though its two followers had room and reached each other. Before, it had given ENOSPC. Seed 899 of the lasting faults found that. Such a target now hands over to the follower that it reaches, before it parks anything.
- A dead guest's parked write could land under the next guest ([W530](bugs/W530-a-dead-guests-parked-write.md)). The simulator's guests never leave an agent that runs on.
- The simulator's history took two overlapping writes of one guest for concurrent, so it could not have seen one overtake a parked write. It now demands their order.

## What a tester found

Reads, trims and snapshots passed a parked write at once. A dead guest's parked write landed under the next guest ([W530](bugs/W530-a-dead-guests-parked-write.md)), and no longer does, with a handover in between or without.
An overwrite was refused needlessly if the full node was behind ([W531](bugs/W531-an-overwrite-beside-a-full-node-that-is-behind.md)).
