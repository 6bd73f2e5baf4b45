# H33: Reads of a clone hung while every lender's drive failed some of its reads

## How it showed

Each of three drives failed 35 to 50% of its reads, at random. A read of a new clone, or of a volume that had just been reverted, got no answer. A reviewer of [H9](H9-targets-that-spoil-reads.md) found it.

## Cause

A lender had to read all 256 blocks of an extent at one go, and kept nothing of a try that failed.

## Fix

It keeps the good blocks, and adds them to the next try's. A snapshot never changes, so they can't go stale.

## Test

`a_clone_is_read_though_every_lenders_drive_fails_half_of_its_reads`. In the reviewer's runs, the longest read now takes 0.7 s.

## Cost

A shard that has met such reads may hold up to 16 MiB for them. With more extents than that at once, the rest wait their turn.

## Review

A tester ran the first script again, and the longest read took 0.4 s. With every drive failing 40% of its reads, 375 reads of 55 volumes matched a model, among clones of clones, writes, trims and reverts. The longest request took 1 s, and one revert 9 s. Nothing was found.
