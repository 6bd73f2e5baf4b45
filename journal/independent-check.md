# The independent check

**Status:** current.

## Problem

The simulator and the benchmark were written by those who wrote the system, and share their blind spots.

## Options

Tests of our own are quicker, and can aim at a line of code. [`check/`](../check) was written from the requirements, the documents and the binary alone, and shares no code with Baton. Six readers in turn have listed the
promises afresh and added faults. Its README lists the promises, how each is checked, and what is left out.

It can fail. Besides the doctored records in `check/tests`, two nodes were paused for 11.5 s with no outage entered (257 stalls reported), and every disk was put back by 4 s (886 lost writes or stale reads, and
1,234 owners out of order).

## Decision

Both. `make test` runs it for a minute. The long runs are here, with every one that failed. Most from 7e2c773 on had `--heavy`. Those on separate machines had power lost on one node, on all at once and on the
controller, partitions, and from 7e2c773 on a destroyed node. A power loss there keeps direct writes, so it says nothing of a drive's own cache.

| Commit | Where, and seed | Minutes | Requests | Moves | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Before 0b2f9fd | One machine, 2 to 4 | 8 | 520,281 | 1,127 | 2.9 s | **Failed:** a node refused to start |
| 0b2f9fd | One machine, 30 | 30 | 1,811,181 | 4,371 | 1.3 s | Passed |
| 678dfde | One machine, 1 and 101 to 103 | 28 | 3,073,061 | 4,208 | 1.1 s | Passed |
| 678dfde | Five machines | 5 | 516,851 | 830 | 4.3 s | Passed |
| 7e2c773 | One machine, 34868 | 30 | 9,017,507 | 5,769 | 6.8 s | Passed |
| 7e2c773 | Six machines, 52817 | 15 | 5,066,227 | 3,106 | 4.5 s | **Failed:** a detach of 15.6 s |
| A trial | One machine, 406227 | 4 | 1,533,995 | 931 | 2.3 s | **Failed:** trims refused |
| A trial | Six machines, 27150 | 4.5 | 1,679,695 | 913 | 3.8 s | Failed, by a mistake in the check |
| 299b97f | One machine, 176700 | 30 | 10,272,421 | 6,387 | 5.8 s | Failed, by a mistake in the check |
| 299b97f | Six machines, 81285 | 13 | 4,241,768 | 2,651 | 6.2 s | Failed, by a mistake in the check |
| 279f60a | Six machines, 68614 | 13 | 4,039,766 | 2,787 | 8.8 s | **Failed:** 19 writes got EIO |
| 3cd3988 | Six machines, 6247 | 10 | 3,427,598 | 2,154 | 4.9 s | Passed |
| 3cd3988 | One machine, 343238 | 23 | 7,844,921 | 4,746 | 5.1 s | Failed, by a mistake in the check |
| 0d080ff | One machine, 61996 | 32 | 11,505,403 | 8,216 | 1.3 s | Passed |
| 0d080ff | Six machines, 73519 | 10 | 3,712,686 | 2,605 | 4.5 s | **Failed:** three EINVALs |
| 137f610 | One machine, 872264 | 32 | 11,256,978 | 7,755 | 4.8 s | Passed |
| 137f610 | Six machines, 73519 | 10 | 3,671,165 | 2,599 | 4.3 s | Passed |
| 5cb0f31 | One machine, 165783 and 244161 | 5.5 | 2,424,969 | 1,999 | 1.1 s | Failed, by a mistake in the check |
| 5cb0f31 | One machine, 188468 | 31.5 | 11,471,307 | 8,535 | 4.2 s | Passed |
| b537c0b | Six machines, 92766 | 10 | 3,722,675 | 2,453 | 9.0 s | Passed |
| f89d195 | One machine, 315166 | 11 | 3,889,621 | 2,852 | 1.8 s | Passed |
| A trial | One machine, 174179 | 2 | 543,857 | 425 | 13.6 s | **Failed:** `narrow-targets-link` |
| 617b836 | One machine, 550303 | 31.5 | 12,511,594 | 9,258 | 10.5 s | **Failed:** `lossy-node` |
| 617b836 | Six machines, 8818 | 12.5 | 4,599,694 | 3,109 | 7.3 s | Passed |
| affe498 | One machine, 543718 | 4.6 | 1,610,461 | 1,034 | 24.2 s | **Failed:** loss of 30% |
| affe498 | One machine, 550303 | 31 | 12,177,713 | 8,834 | 11.6 s | **Failed:** `lossy-node` |
| f7dcf90 | One machine, 747950 | 11 | 4,296,798 | 3,062 | 1.5 s | Passed |
| The log with homes | One machine, 945273 | | | | 11.5 s | **Failed:** a write of 28 MiB |
| 935400e | One machine, 1, 13 and 14, with snapshots and lost catalogs | 7 | | | | Failed, by two mistakes in the check |
| 935400e | One machine, 21 to 23 | 14.5 | | | 1.8 s at most | Passed: 4,709 snapshots, with the next row |
| d0f959b | One machine, 24 | 3.5 | | | | Passed |

No run saw a lost write, a stale read, a zombie's write, damaged data or a flapping target.

## What went wrong

What it found in Baton:

| Finding | Cure |
| --- | --- |
| A node with a damaged checkpoint refused to start, where the documents promised repair. | It rejoins as empty, now [once that is safe](write-offs.md). |
| A volume created while a node was away had no majority with two nodes up. | [Either of the two can set it up.](old-disks.md) |
| Catch-up took up to 87 s under hot writes, and `status` showed nothing. | [Its brake went.](catch-up-by-version.md#what-went-wrong) |
| A drain was refused because of a volume that was being created or deleted. | It looks again for a second. |
| Trims got ENOSPC on a full volume. | [They are never refused.](bad-disks.md) |
| A guest that lost its disks just after winning them got EIO, once in 8,500 moves. | [A former owner's claim is `Repeated`.](fencing.md#a-claim-that-is-heard-of-late) |
| A volume's growth was answered before its host knew of it. | The call gets 503 until the host has heard. |
| A disk capped at 25 MiB/s stalled a VM for 9.0 s. A lossy node or a narrow link kept its targets: 1.0 s at 2% loss, 3.5 s at 10%, and 24 s at 30%. | [Rules](overload-rules.md), and then [one judgement of health](health.md). |
| A write of 32 MiB took 64 to 128 round trips. Simulated, with disks 80, 200 and 300 ms late: 14.5, 44.9 and 46.4 s. A wider stride gave 3.5, 7.4 and 10.3. | [One scheduler.](scheduler.md) The record does not show why that run's commits were slow. |

And in itself:

- It failed a creation that got 507 on a full rack, a volume whose every write was rightly refused, and a call to a controller whose loss of power had not been entered. [Each change had an outside reader.](replaced-tests.md)
- **`fill-two-devices` could pass with no ENOSPC at all,** and `delay-old-agent` with no late write. A run now fails if a fault misses its aim.
- `lossy-node` draws its node and its rate, so one pass shows no cure.
- It took a 404 for proof that a snapshot was absent, and wanted a returning host's export paths at once after a rebuild. Its author corrected both, and nobody else has read that.
- Its first judge of P8 missed snapshots that were taken disk by disk, in 77 tries. With a VM that writes its disks in turn, it caught 3 of 126.
