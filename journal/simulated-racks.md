# Racks, shards and the real planner in the simulator

**Status:** current.

## Problem

200,000 seeds missed that [one node could acknowledge a write alone](failure-domains.md). Each simulated node had one
shard and no rack, so the moves that do it could not be drawn. Nothing looked at where a write's copies were. And the
controller was an imitation, which never healed, removed or balanced anything.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How is a weak acknowledgement found? | Wait until a guest reads old data | That takes the loss of a second disk, which is outside the envelope. |
| | Ask the target who has the entry | Its belief is what is being tested. |
| | Open a copy of each drive at each acknowledgement | It costs as much as the drive holds. At one flushed entry in 16, a scenario of 30 s ran for over four minutes. |
| | **Note what each store calls flushed, and check a sample of that on the drive** | Chosen. With a recorder that calls every entry flushed at once, 200 of 200 seeds fail. |
| Who places replicas? | The planner alone | It never asks for what only the replicas can make safe. |
| | **The planner, and arbitrary placements too** | Chosen. |

## Decision

**A seed draws 3 to 6 nodes, 1 to 3 shards for each, and 1 to 4 racks.** A crash, power cut, pause, wipe, old disk, bad
clock or network fault strikes a whole node. A rack can be switched off, cut off or wiped. One shard can still stall, lose
one connection, or have a bad drive. Only [`node.rs`](../crates/sim/src/node.rs) knows which store the shards have.

**[`check/copies.rs`](../crates/sim/src/check/copies.rs) judges P1** from what the stores have flushed and applied:

- `Durable`: an acknowledged write has been flushed on two nodes. They are in two racks, if the voters have been in three
  and every placement since was in three. A salvaged volume is excused until it has a second voter.
- `SpareDomain`: at each step of a move, the loss of any one node, or of such a rack, leaves a majority. A volume drops
  below three voters only after the loss of a disk.

Both are reported at the end of a run, so that they hide no harm that a guest comes to. A trace marks the first at once, with `BREACH`.

**The controller runs `baton-plan`.** The placer places the volumes in two seeds of five. In three of five the planner
and the target balancer run, and start over whenever the controller dies. They see capacities as smaller and loads as larger
than they are, or a run would be too small to balance. A node that the planner calls vacated has its disks destroyed at once.
The planner also sees through the arbitrary moves, and says when their leftovers may be erased. Attachments, migrations,
creation and deletion are still scripts, and the drain of a node's targets is not simulated.

| Of 1,000 seeds | `Durable` | `SpareDomain` | `Progress` |
| --- | --- | --- | --- |
| Before joint consensus, without the planner | 24 | 389 | 10 |
| With `--plant voters-share-a-domain` | 8 | 491 | 12 |

A seed takes about 70 ms of one core in a debug build, where it took 35.

## What went wrong

It found [three more bugs](bugs-the-simulator-found.md#with-racks-and-shards) in the changes of members.

**The kept seeds are worth little as tests of their own bugs.** The old ones are in `failed-flat-seeds.txt`, and run with
`--flat`. They draw the same cluster, load and kinds of fault as they did. With shards added and nothing else changed, 300 seeds gave
the very same counts of requests, messages and elections. But any change to the protocol shifts the timing, and joint consensus has.
So a kept seed is now an ordinary run with a promising mix of faults. The new seeds in `failed-seeds.txt` fare worse: adding
the planner changed even their clusters. What pins a bug is its scenario, which must be seen to fail without the fix.
