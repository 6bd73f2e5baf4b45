# Direct writes start at once, and commits overlap them

**Status:** current. No format changed.

## Problem

One commit was in flight at a time, with its direct writes. A large write waited for the commit before its own. The small writes behind it could not even start until it had ended.
And on many drives, all stood idle until the busiest had ended its part.

## Options

| Option | Verdict |
| --- | --- |
| A large write's record follows its data | Not built. Small writes pass, but large ones take two trips, and at over 4% of the drain's writes they set its p99 |
| Replay drops only the volume whose direct write is torn | Not built. Small writes pass, but flushed is then no prefix of the log, and [witnesses of old disks](old-disks.md) rely on that |
| Several writes of frames in flight | Not built. A detour moves the rest of a segment, which later writes may have filled already |
| **Direct writes start as they come, and the next frames go as soon as the last are written** | Chosen |

## Decision

Commits still end in order. So **a small write still waits for a direct write that came before it,** but only for what is left of that once its own frame is written.
The bytes under way to each drive are bounded as one commit's were. Replay already checked every frame that no later one attests, however many.

| Each figure is one run | Before | After |
| --- | --- | --- |
| Eight streams of 1 MiB writes, one at a time, on twelve emulated drives of 20 MiB/s, in turns for 5 s: MiB/s of 240 | 188, 187, 186 | 217, 218, 218 |
| The same with 32 in flight on each | 211, 211 | 223, 223 |
| The peak in memory, 32 cores: write p50 and p99, ms | 1.22, 4.2 | 1.24, 3.9 |
| The nodes' CPU for a request, µs | 190 | 191 |
| A shard's part of the drain on one emulated drive of 68 MiB/s, on a busy machine: write p99, ms | 14 | 15 |

So it gains on many drives, and shows nothing in memory, or on one drive that serves in order.
The streams' "before" is 71a097d4, which lacks some changes elsewhere too. It did not reproduce the 109 MiB/s [measured earlier](every-drive.md).

## What went wrong

The model's draws shifted, and showed [H88](bugs/H88-a-rescue-behind-a-flood.md). They also showed that a fold kept its pages' space if a volume was removed in the midst of a batch.
