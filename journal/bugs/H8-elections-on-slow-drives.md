# H8: with slow flushes, each election is given up just before it is won

## How it showed

With 700 ms for each operation on every drive, a volume whose target had crashed elected no other for 47 s, and with 900 ms for over a minute.

The review that made the list found it.

## Cause

An election was allowed 300 to 450 ms, whatever its two flushes took. So the candidate had begun the next by the time that the vote came.

## Fix

An election is also allowed twice the replica's own flush, and twice the flush and the round trip of the quickest other voter, up to 4 s in all (`Election::election_time`). The last target counts as that voter only if no other is in reach, since it may be the one that hangs.

## Tests

`a_target_that_dies_is_replaced_in_time_though_every_disk_is_slow`, with waits of up to 5.9 s, and `…though_every_drive_is_slow` on real processes.

## Cost

On slow drives, an election that does fail is tried again that much later.

## Review

By reading only. It changes timers alone, and a peer's figures can't stretch them past the cap. Nothing unsafe was found. Two things were not run:
patience is up to 1.5 times the allowance, nearly 9 s at the caps, so one failed election on such drives can pass P4's 10 s. And a transfer still has a flat 300 ms (`target/transfer.rs`), in which a busy volume on such drives can't drain its log.

Both were then run, and showed:

- One vote that was lost with its connection cost a whole new election, and over 10 s. A candidate now asks again twice a second, and a slow election has a second more for that.
  One that is refused, and so can't win, is tried again at once. The random part of the patience is at most 0.3 s. `a_target_is_replaced_in_time_though_every_disk_is_slow_and_a_vote_is_lost`.
- With flushes of 200 ms, a busy target did not hand over. A transfer is now also allowed four of its successor's flushes and round trips, up to 4 s, and I/O waits meanwhile.
  `a_busy_target_hands_over_though_every_disk_is_slow`.

A tester read both changes and found nothing unsafe. With six busy volumes, a killed target cost up to 9.0 s on drives late by 900 ms, and a drain 8.1 s. At 700 ms an orderly stop cost 5.6 s. No lost vote was staged. **Left (T26):** a drain during which another node dies waits up to 11.7 s at 900 ms, and 7.7 s at 700 ms. An earlier build passed 10 s there too.

[T26](T26-a-slow-transfer-and-a-second-fault.md)'s fix changes both timers again.
