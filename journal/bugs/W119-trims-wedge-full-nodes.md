# W119: after clones had trimmed, nodes that were 30% full refused every write

## How it showed

A tester of the store had 40 clones of one image trim their free space, while another volume filled nodes of 512 MiB. That volume was then trimmed. The nodes were 30% full, and every write still got ENOSPC, after restarts too.

## Cause

A node keeps room for eight checkpoints of each shard's index. Trims swelled its estimate of one:

- Each trimmed block that hid data, or might, took a delta of 20 bytes of memory, and counted for 16 in a checkpoint. A checkpoint writes them as runs. So 40,000 trims counted for 150 MB, and took under 1 MB.
- A row without data counted for 64 bytes, and takes about 8.

Only folding removed deltas. It took a page of 4 KiB for each trimmed MiB, out of the last free room, and stopped for good once the estimate had outgrown that room.

A clone that trimmed both before and after a snapshot met a second cause. [K17](K17-rows-without-data.md)'s rule charges 64 KiB for each of an extent's rows beyond two, but counted a clone's base as one of them. A node of 256 MiB with no data said that 2,500 MiB were used.

## Fix

- Neighbouring blocks that one entry has zeroed share one delta in memory (`index/delta.rs`). That holds for trims, for zeroes, for zeros that come by repair or merging, and for those in a checkpoint that is loaded.
- The map counts what its rows and deltas take in a checkpoint, by their kinds.
- An extent that has only been trimmed gets no page until it has 64 deltas, when the page is the smaller.
- A clone has two rows of its own for each extent before they count as data, as any volume has.

No trim is refused. Nodes that 0.2.0 had wedged took writes again once they were restarted on the fix. They keep the pages that it wrote, until those extents are trimmed whole or their volumes go.

## Tests

The four tests in `crates/store/tests/it/trims.rs` fail without the fix. `runs_of_zeros_act_as_a_delta_for_each_block_and_survive_a_checkpoint` checks the runs against a model.
The tester's case passes, and so does one with 150 clones and 300,000 trims.

## Cost

No format has changed. A change to a row also looks at its neighbours, which was not measured. An extent that has only been trimmed may keep up to 1.3 KB of deltas in memory.

Each trim still adds 8 to 72 bytes to a checkpoint, and a node keeps eight times that. So, by reckoning, a million or more trims for each 512 MiB of a node still take its room, as in [H28](H28-trims-outgrow-the-leap.md).
A row for a third snapshot of a clone's extent still counts as 64 KiB, shows in `used`, and goes with the snapshot.

## What a tester of the fix found

Six runs matched an exact model over 630,000 trims, zeroes and writes, with 500 restarts, 99 of them onto 0.2.0. W217 and H197 are left.
