# K66: a host's flood may starve other hosts' VMs

## Status

Suspected, and not shown.

## How it showed

A reviewer of the admitted limits suspected it by reading. A host that ignores its share might starve a light VM on another host (D30).

## Cause

A volume's share is enforced by its own agent. A shard that is full of requests pauses all hosts.

## Fix

None was tried. A shard could keep a budget for each host.

## Tests

None shows it. In the simulator, with one seed, an owner flooded its target while another host made ten small requests. The table has the longest wait of those.

| Flood | Were hosts paused? | Fast drives | Drives of 20 ms |
| --- | --- | --- | --- |
| None | No | 1.3 ms | 21 ms |
| 100,000 claims | No | 1.3 ms | 40 ms |
| 100,000 reads of 4 KiB | Yes | 3.5 ms | 36 ms |
| 5,000 reads of 256 KiB | Yes | 5.2 ms | 41 ms |

With drives of 200 ms, the longest wait was 803 ms, beside claims.

That does not rule it out. A flood of long writes caused no wait either, but the target may not have taken them. Long trims, several volumes and real processes were not tried.
