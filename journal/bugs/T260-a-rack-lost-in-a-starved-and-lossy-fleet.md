# T260: a write waits for just over 10 s when a starved and lossy fleet loses a rack

## Status

Open. No answer is wrong, and only the lost rack's targets move.

## How it showed

In the simulator every machine is starved for a third of the time and loses 4% of its packets. One host is also 200 ms away, on a link that is too narrow. A rack is then cut off.
Changes to the store and to silences altered what the seeds do, and seed 0 of that test then had a write that waited for 10.2 s.

| Longest wait, s, seeds 0 to 7 | Mean |
| --- | --- |
| bca39853: 8.0, 7.4, 5.6, 7.9, 8.1, 7.6, 8.0, 9.7 | 7.8 |
| cc6224a4: 10.2, 8.2, 5.9, 8.8, 8.5, 8.8, 7.4, 7.1 | 8.1 |

## Cause

It was not traced. The story has always come near the limit. Six of the eight seeds wait longer than before, so a small real increase is not ruled out.

## Fix

None yet. Judge one on some fifty seeds.

## Tests

`no_write_outlasts_the_promise_when_a_starved_and_lossy_fleet_loses_a_rack` runs seed 0, and is expected to fail. The first test has seeds 1 to 3, with the same limits.
