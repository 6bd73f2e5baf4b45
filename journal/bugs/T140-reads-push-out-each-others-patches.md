# T140: reads on a full node pushed out each other's patches

## How it showed

[T32](T32-patches-push-each-other-out.md)'s fix admitted it. It has been shown only in a unit test.

## Cause

Patches that a full node can't store are kept in 16 MiB of memory for 10 s, and the largest went first. Smaller ones whose reads had long been answered could fill that. Two reads with larger ones then pushed out each other's until those expired.

## Fix

Patches that have served a read go first.

## Test

`reads_at_once_do_not_push_out_each_others_patches_for_those_that_have_served` fails with the old order. No test covers the line that marks them.

## Cost

When that memory is full, a second read of the same extent may fetch its patches again. Reads whose patches exceed it by themselves still take turns.

## What a tester of the fix found

It was only read.
