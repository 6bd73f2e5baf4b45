# L7: stale data passed for current if it had the same CRC-32C

## How it showed

After a power cut, or a write that a drive had lost, a replica served what had been in a block's place before: an overwritten version,
or a deleted volume's data. It took only blocks with the same CRC-32C. All blocks that end with their own have, as ext4's first block does.

The review that made the list found it.

## Cause

A plain CRC-32C of the tenant's bytes was all that told a block, a frame's payload or a direct unit from the bytes that it replaced.

## Fix

Whatever is stored where a tenant's bytes may have been now has a BLAKE3 sum, cut to 32 bits and keyed with the store's secret salt
([`store/sums.rs`](../../crates/store/src/sums.rs)). The sums never leave the store, so a tenant can't aim at one, and two blocks match by a chance of one in 2^32.

- **Blocks.** The stored sum is that hash XOR the CRC with which the block travelled. So damage on the way is still caught from end to end.
- **Frames.** The payload and each direct unit. The payload's sum also covers the header's records and its list of units, since a torn header keeps old sectors too.
- **Pages,** which share units with data.

Labels, roots and marks keep their CRC: no tenant's bytes are ever in their places. So do messages, where nothing stale can stand in.
XXH3 would be quicker, but it makes no promise against chosen input.

## Tests

`like_sums::*` in the store's tests, and on real processes. `blocks_that_are_made_to_collide_in_one_store_do_not_in_another`.
Every sector that the simulator's guests write now ends with its own CRC, so all of its random runs have such blocks.

## Cost

The store's format changed, in version 18. Each replica hashes a block twice as it is written, once more at write-back, and once for each read.

## Review

By reading, every place that stores or compares a sum, and the check of a torn frame: none still rests on a CRC of a tenant's bytes, and no stored sum leaves the store.
With the old CRC put back for blocks, pages and frames, 8 of the simulator's 2,000 seeds fail (seed 129: a sector "holds what nobody wrote there"). So the random runs now catch this bug. Nothing was found.
