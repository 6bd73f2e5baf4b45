# A disk that fails reads, or is full

**Status:** current, but for the spare segments, which [detours](pool-of-drives.md) replace.

## Problem

- Three failed reads marked a block damaged for good, with up to 63 neighbours. So an error that passes lost data, if the other copies were away or bad.
- A failed commit could only be tried again in its place. A bad sector stopped the shard for good. So did a device that another program had filled, and then no trim could be recorded either.
- With one disk full and a node lost, the writes in the log could neither commit nor be refused, and held up all behind them.

## Options

| A read that fails | Verdict |
| --- | --- |
| Retry for longer | A bad sector then stalls a read that another replica could answer, and a longer error still loses data. |
| A fourth kind of slot, on the disk | A change of format, to remember what the next read finds out anyway. |
| **Keep the pointer, and note the error in memory** | Chosen. |

| A write that fails | Verdict |
| --- | --- |
| A ballast file, deleted at ENOSPC | Whoever filled the device takes that too. No help for a bad sector. |
| Allocate each segment ahead of the journal | No help for a bad sector. |
| Write the frames elsewhere | Pages in those frames hold pointers, under checksums. |
| **Move the whole segment to a spare, beneath the store** | Chosen then. The log knew nothing of it. |

| One disk full, and a node lost | Verdict |
| --- | --- |
| The target drops them from its log | Only those of its own epoch. A new target's may have been acknowledged. |
| The full disk logs them without their data | They would commit with one copy, and a resend would be acknowledged. |
| **The full disk keeps room for them** | Chosen. |

## Decision

- **An unreadable block** counts as missing, so repair replaces it, and until then each read tries the disk again. For 30 s the error proves nothing, and reads wait. After that a read with no
  other copy gets EIO, but the copy is still kept. A block that fails its checksum is read once more before it counts as damaged.
- **A follower that is short of room** is sent no writes while the others make a majority. Once they don't, it gets the writes under way, and new ones are refused. It is told of trims outside the log,
  or it would stay full for good. A block's version makes that safe.
- **A trim is never refused for room.** Where it covers part of a block, that write is marked in its record, and a full target takes it if the block has data already.

One of three nodes ran on a 3 GiB ext4 image under 200 MiB/s of writes, while a loop took every free byte. No write failed. With a second node stopped, all writers had ENOSPC in about 4 s, and
trims, reads and a migration went on. That was one run, by hand.

## What went wrong

- The 30 s ran from an extent's first error. Beside a block that had long been unreadable, one failed read was at once passed on as damage.
- A deleted file was made anew, and read as the log's end. A cut in the log was forgotten if the first commit after it was torn.
- **Linux marks a page clean even if it failed to write it.** Opening now drops the files from the page cache. No failing device was tried.
- A freed segment is not wholly allocated, so each reuse on a full device cost a spare. Padding it cut large writes from 424 to 392 on simulated slow disks.
- An empty store gave its spares back, and could then not even log a vote: 5 seeds of 40,000 hung. Keeping them for 10 s was not enough.
- A burst used up a follower's last room before its heartbeat had told anyone. It now takes no writes for its first 400 ms of being short.
- The independent check saw ENOSPC for 33 of 233 trims, and a reviewer thought that both causes were by design. The simulator then found a third, and a review two faults in the fix.
  Refusing the partial block instead broke the simulator's rule at seed 719.
