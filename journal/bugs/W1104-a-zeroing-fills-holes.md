# W1104: a `NO_HOLE` zeroing fills holes

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After a snapshot, one block was written in each 64 KiB. A zeroing of that range took the volume from 8.5 to 128.4 MiB. On full nodes it got ENOSPC.

## Cause

The agent wrote zeros across each hole of under 64 KiB, since nodes once allocated only whole units. Loose blocks take 4 KiB each.

## Fix

No hole is written, however short.

## What it cost

Scattered blocks take two requests each. At worst, with every other block allocated, a GiB takes 262,144 requests, and their list about 20 MiB of the agent's memory.

## Tests

`the_short_holes_between_scattered_blocks_stay_holes`, in `core/src/agent/tests/zeroing.rs`.
