# L43: blocks stayed lost after every drive had garbled its reads for a moment

## How it showed

All three drives returned wrong bits in half of their reads for a few seconds. Some blocks then got EIO for good, though the bytes on the drives were right. A tester of [H9](H9-targets-that-spoil-reads.md) found it.

## Cause

A block or page that failed its checksum twice was marked as damaged, or dropped, and was never read again.

## Fix

A copy is damaged only once eight reads in a row have given the same wrong bytes. If they differ it counts as unreadable: it is kept, and each read tries it again.

A block that is marked as damaged is read from its home again whenever another replica's repair asks for it. If it matches its sum it is given, and the replica then repairs its own from there.

## Tests

`no_block_is_lost_though_every_drive_garbles_its_reads_for_a_while`, and `a_block_that_was_taken_for_damaged_is_given_to_repair_once_it_reads_right`. Both fail without the fix.
The tester's script, on real processes, failed before it and passes with it.

## Cost

A rotten block or page is read eight times, and once more for each repair that asks for it.

A page, or a block in the log, that gives the very same wrong bytes eight times is still taken for rot. If that happens on all three replicas at once it is lost. While drives do so to a block at home, it gets EIO.

## Review

A tester ran the first script again, and it passed. So did drives that flipped a different bit in every block, gave zeros or noise in half of their reads (also under writes), or had a stuck bit for blocks at home. No wrong byte was ever served. **Broken (L50):** after the same wrong bit on all three drives for 5 s, blocks that were in the log stay lost. A start is not covered either: one that meets garbled reads waits for a write-off until it is restarted (H52), and one that reads only zeros overwrites its drive's labels (L49).
