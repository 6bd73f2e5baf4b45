# The controller's parts

## Status

Current.

## Problem

`Controller` had about 160 methods in 16 files, and 18 public fields. Every background task was given all of it.
Nothing showed what a piece of code could touch, and no call could be tested without a cluster of processes. So no test reached [W113](bugs/W113-a-beginning-given-up.md).

## Options

| Option | For | Against |
| --- | --- | --- |
| One shared context, and a view of it for each area | Little wiring | The same object under another name |
| Views that borrow the fields that they use, as four areas had | No `Arc` | Each is made by a method of the controller, so tasks still need all of it |
| Parts that hold what they use, made once | A cycle does not compile, and a struct lists all that its methods can reach | About 400 lines of wiring, and a small macro for the constructors |

## Decision

Parts. `Controller` has one method, `new`. A part's state is private: the reconciler's stuck work, the unheld volumes, the room that has been promised, the counters.
Most parts have none, since the truth is in the catalog and the logs.

Three cycles had to be cut, and each cut found a part that had no name:

| Cycle | The part below both |
| --- | --- |
| Attachments and migrations | `Disks`, which settles those that join and leave |
| Volumes and salvages | `Copies`, which asks the nodes what they hold |
| Salvages and replaced volumes | `Successions`, the commit that passes a name on |

Three decisions have moved to `plan`, where each has tests that need no I/O: a migration's records and verdicts, what the end of a connection means, and whether a volume can spare a drained node.
The simulator now runs the first of those, and its own copy is gone. That copy differed: it took a fenced claim for an abort, where a controller withdraws first.

`rig.rs` runs a real controller and catalog against members that a test plays. W113's race takes 0.3 s there. No speed was sought or measured.

## What went wrong

- The simulator still has its own order of steps for creations, snapshots and migrations, and its own account of which shards are away. It has no connections, and drains no nodes.
  To run the real parts, it would need `Links` and the clock behind traits.
- `Status` and `Reconciler` use 17 and 14 other things. They only gather and dispatch, but a test of either needs nearly a whole controller.
