# L460: a write-off at a start gives up the last good copy of a block

## Status

Open. It is what is left of [L436](L436-rot-that-nobody-had-found.md).

## How it showed

A block has rotted on two nodes, and nothing has met it. The third starts without its drives. Its write-off is approved at once, and the block then gives EIO.
By reading, a rebuild's `--expel` does the same, and so does any write-off or revocation before version 21.

## Cause

The other copies are read first only for a node that runs. One that can't start would keep all of its other drives out of use during the reading.

## Fix

None yet. The node could serve from its other drives while it waits, which [H380](H380-one-volume-keeps-a-node-down.md) needs too. The reading would then cost it nothing.

## Tests

`a_node_that_cannot_start_gives_up_no_last_copy_of_blocks_that_have_rotted_unnoticed` shows it. None covers the expulsion.
