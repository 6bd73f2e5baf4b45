# T6: writes of 32 MiB take 10 to 45 s on slow drives

Open. Nothing has been tried beyond the review's own trials, for want of time.

## How it showed

With every drive late by 300, 400 and 500 ms, one such write took 10.9, 15.4 and 29 to 45 s, while the drives were mostly idle. The review of the host found it, and so did the outside check.

## Cause

A drive that has become slow passes for a queue until [the credit](../crates/core/src/flow/credit.rs) measures its base again, so pieces go singly. The base is capped at 400 ms.
[A path](../crates/core/src/flow/path.rs) gives up on what has waited for a second, and halves its rate. So from about 450 ms the credit never opens.

## What the review tried

| At 500 ms | The first write, s | The second |
| --- | --- | --- |
| As it is | 29 to 45 | 22.4 |
| The base capped at 1 s, and giving up after 3 s | 16.8 | 9.8 |
| Also 4 MiB for any due write, and no credit in the agent | 10.0 | 7.2 |

That floor would harm narrow links.

## What to try next

Credit alone leaves no margin. A volume has at most 4 MiB in flight, so the write needs eight round trips, and one that just misses a flush takes a second.

- Take the second row. Then grant more only to a path whose round trip stays the same as more is sent, and let one long request exceed the volume's 4 MiB there.
- Or offer clients a longest request of 4 MiB. That changes INTERFACE.md, and the guest's own request may wait as long.

## Tests

Both are marked: `the_longest_write_is_answered_in_time_by_drives_that_take_500_ms` and `two_of_the_longest_writes_are_answered_in_time_by_drives_that_take_250_ms`.

## Review

Not yet reviewed.
