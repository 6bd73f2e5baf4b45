# A fast MAC for stored sums

**Status:** current, from version 19.

## Problem

Since [L7](bugs/L7-blocks-with-like-sums.md), each replica ran keyed BLAKE3 over a block twice on its way to the log: once for the block, and once for its frame or unit.
A sum must still tell a block from what was there before, whatever bytes a tenant chooses.

## Options

One 4 KiB block in cache, on a Zen 5 core; the best of 50 rounds.

| | ns | |
| --- | --- | --- |
| Keyed BLAKE3 | 1,890 | Four chunks fill only narrow vectors |
| Poly1305; GMAC by `ring` | 2,200; 2,560 | |
| POLYVAL, and BLAKE3 of its result | 940 + 90 | Cut to 32 bits without that, chosen blocks collide by one in 2^24 |
| HighwayHash | 555 | Little analysis by others |
| GMAC by `graviola` | 276 | The same need for a last step, and a second library of ciphers |
| AEGIS-128L; **AEGIS-128X2**; AEGIS-128X4, as MACs | 321; **200**; 143 | X4 gains only with AVX-512 |

## Decision

AEGIS-128X2's MAC, from the `aegis` crate, cut to 32 bits. A frame's sum and a direct unit's are made of their blocks' sums, so a write sums each block once: 0.2 µs for each copy, where it was up to 3.8.

No format says which kind a sum is. A check that fails tries the other, so version 18's blocks stay readable, and a wrong block passes by one in 2^31, not 2^32.
A store changes over only once a record of version 19 is settled. An older build would otherwise take the first new frame for torn, and not refuse the log.

Write-back still checks each survivor, even from the cache. That costs about 0.3 µs, and keeps a bit that flipped in memory from replacing the log's good copy.

## What went wrong

We first meant to make a frame's sum of the *stored* sums. Those include the CRC that a block came with, so a frame with a damaged entry would have passed for torn, and ended the log.
