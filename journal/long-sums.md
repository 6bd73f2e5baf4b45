# Sums of 64 bits

## Status

Current, from version 21. It extends [the fast MAC](fast-sums.md).

## Problem

A wrong block passed its sum one time in 2^31 ([W340](bugs/W340-a-wrong-block-passes-by-chance.md)). A drive that returns a terabyte of wrong blocks, which is 2^28 of them,
had one chance in eight of getting one served. Every stored sum has to stay readable, and until a cluster is finalised nothing new may be written.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Record which of the two kinds a sum is | A bit | It only halves the odds. |
| 128 bits | A page's slot grows from 16 bytes to 24, so an extent needs two pages | No. |
| 64 bits, whose lower half is the old sum | A delta takes 24 bytes for 20, a row 4 more, and a record about 5 more for each block | Chosen. A page's slot had the four bytes spare, and the MAC gives 128 bits anyway. |

Old sums could be replaced in two ways.

| Option | Verdict |
| --- | --- |
| Hand the new sums to the fold, which writes them into the next page | It logs nothing, but gives a page to each sparse row that has none, and needs a second way to check that a slot is unchanged. |
| Record them as deltas, and then ask for a fold if the row has a page | Chosen. It is the ordinary `Put`. By arithmetic it writes about 9 KiB for each MiB, once. |

## Decision

- A sum whose upper half is zero is short. A long one's is never zero, so each sum says which it is, and a page or a frame can mix them.
- A frame's header has no version, so it keeps its layout. The upper halves, and a keyed sum of the header and its records, follow the records.
  The top bit of the stored run says so. That bit lies in the first sector, so a frame whose later sectors are lost can't pass for an old one.
  An older build still reads such a frame's records, and refuses the log for their version.
- Each check of an extent, the scrub's above all, gives a long sum to each block at home that has passed its short one. A block in the log waits until it is at home.
  So a block that is wrong at the upgrade still has its one chance in 2^31, and no more.
- Labels, roots and marks keep their CRC. Each is one sector, which is never torn, and holds nothing that a tenant chooses. Wrong bytes would also have to parse, and to name this pool or store.

## What went wrong

- An idle shard never replaced a sum. Its log makes long sums only once a record of version 21 is settled, and it had no reason to write one. The scrub now does.
- The first version asked for a new page only if the old page's own sum was short. A page that was folded halfway through an extent's check then kept its short sums, under deltas.
- A delta's estimated size in a checkpoint was first raised from 16 bytes to 21. The room kept for emergency checkpoints grew with it, and a node of 400 MiB that was 95% full could no longer catch up.
  The estimate had had slack, and each checkpoint corrects it, so it is 16 again.
- The other bytes changed what the seeds of the store's wide model do. Seed 40 no longer shows [H286](bugs/H286-drains-stick-in-the-stores-model.md); seeds 28 and 29 do. Seeds 20 to 119 fail in no other way.
- They also showed [T215](bugs/T215-a-lossy-follower-holds-writes.md), which one lucky seed had hidden.
