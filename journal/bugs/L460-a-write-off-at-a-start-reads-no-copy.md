# L460: a write-off at a start gave up the last good copy of a block

## Status

Fixed from version 21. It was what was left of [L436](L436-rot-that-nobody-had-found.md).

## How it showed

A block had rotted on two nodes, and nothing had met it. The third started without its drives. Its write-off was approved at once, and the block then gave EIO.
A rebuild's `--expel` did the same. So did `baton node expel` of a node that waited for a write-off: it approved that for all of the node's volumes, though only those that waited for its vote had been read.

## Cause

The other copies were read first only for a node that ran. One that can't start would keep all of its other drives out of use during the reading.

## Fix

All three now have the other copies read. `plan::release::Evidence` says what a judgement rests on, and the same code asks in both cases.

| Choice | Why |
| --- | --- |
| The last judgement is made from the answers to `Reread` | It used to ask again with `Copies`. A survivor that had been away during the reading, and was back, then passed for whole |
| A clone's origin is read too, while the clone has yet to fill | The node's copy may be the only one that has filled |
| A blank drive in its bay gets no shortcut | It may stand in for one that returns |
| A rebuild waits 5 s, and then gets 503 | A volume with no target begins its reading only after 3 s |
| A volume's last voter is not told to read | It has done so by itself, and a second reading would make it report a risk again |

A cluster that is not finalised at 21 has no message for this. That is in the limits.

## Tests

`a_node_that_cannot_start_gives_up_no_last_copy…`, `a_rebuild_expels_no_node_with_the_last_copy…` and `an_expulsion_writes_off_no_last_copy…`.

## Cost

A node that starts without a drive stays down until the other copies of its volumes have been read, which is up to twice its data, spread over the cluster. It used to take a second. That was not measured at scale.

## What a tester found

A block rotted on two nodes under load, on real processes, and the third started without its drives. It was not written off: not with the block in a snapshot, nor in a clone's image while the survivors restarted. A rebuild refused to expel it for a snapshot whose volume had gone. With `--accept-data-loss` the block was lost, as it should be.
