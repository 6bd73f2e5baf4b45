# K66: a host's flood may starve other hosts' VMs

## Status

Fixed. It showed in the simulator, on slow drives. No answer was wrong.

## How it showed

A reviewer of the admitted limits suspected it by reading. A host that ignores its share might starve a light VM on another host (D30).

## Cause

A volume's share is enforced by its own agent. A shard that was full of requests paused all hosts.

## Fix

Each host has an account in the shard's memory for requests, and only one that has had its share is left unread. See [sharing a shard](../sharing-a-shard.md).
Beside the flood on one volume below, the longest waits are now 5, 39 and 399 ms.

## What it cost

One host alone may hold 25 MiB of a shard's 32. Each read makes two more look-ups in a small table.

## Tests

At first none showed it. In the simulator, with one seed, an owner flooded its target while another host made ten small requests. The table has the longest wait of those.

| Flood | Were hosts paused? | Fast drives | Drives of 20 ms |
| --- | --- | --- | --- |
| None | No | 1.3 ms | 21 ms |
| 100,000 claims | No | 1.3 ms | 40 ms |
| 100,000 reads of 4 KiB | Yes | 3.5 ms | 36 ms |
| 5,000 reads of 256 KiB | Yes | 5.2 ms | 41 ms |

With drives of 200 ms, the longest wait was 803 ms, beside claims.

A flood of long writes caused no wait either, but the target may not have taken them.

Trims do show it. In `floods`, with one seed, an owner sends 50,000 trims of 1 GiB at once, and another host makes 40 small requests in turn. The tests check that the target takes trims meanwhile.

| Flood | Fast drives | Drives of 20 ms | Drives of 200 ms |
| --- | --- | --- | --- |
| None | 3 ms | 21 ms | 396 ms |
| Over 60 volumes | 19 ms | 201 ms | 1.4 s |
| On one volume | 17 ms | 382 ms | **5.2 s** |

The limit is the 2 s that `neighbours` allows a light VM. `nor_does_it_on_slow_drives` failed. No wait reached P4's 10 s.
The volumes were nearly empty. Full ones, larger floods and real processes were not tried.
