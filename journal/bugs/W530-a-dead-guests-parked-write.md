# W530: a dead guest's parked write lands under the next guest

## Status

Fixed. No release had it.

## How it showed

A tester of [parked writes](../parked-writes.md) found it. One node was full and another was away. A guest's write was parked, and the guest was killed.
A new guest on the same export read the block as zeros. Once the node was back, the block changed to the dead guest's data.

## Cause

Reads pass a parked write, and a request is seen through though its client has gone. That had left a window of the target's 3 s. Parking made it 30 s.

## Fix

While any write is parked, the front end tells the agent which requests have no client. Those are sent once more, and are not parked again. So they end as they did before there was parking.
That holds after an orderly disconnect too, and for the requests that an agent inherits.

| Option | Verdict |
| --- | --- |
| A read waits for a parked write that it overlaps | Not built. A living guest's read could wait for 30 s, and one that came before the write was parked would still pass it |
| Act on each hang-up | Not built. A client goes in half a dozen places, and may have gone before its write is parked, or before a handover |

A dead client's write that was in flight could still land after a new client's read, until [W730](W730-a-read-passes-a-write-that-was-left.md) was fixed.

## Tests

`a_dead_guests_parked_write_does_not_land_under_the_next_guest` fails without the fix. `a_write_whose_client_has_gone_is_parked_no_longer_and_nor_is_one_behind_it` tests the agent alone.
