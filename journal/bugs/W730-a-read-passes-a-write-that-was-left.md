# W730: a read passes a write that its guest has left behind

## Status

Fixed on the host that has the write. Every release had it for NBD. None had vhost-user-blk.

## How it showed

A guest's write was stalled, and the guest reset its vhost-user-blk disk. The ring stopped at once, and the agent went on with the write. The guest then read the old data, which later changed under it.
A QEMU that was killed and started again on the same NBD export met the same thing, as [W530](W530-a-dead-guests-parked-write.md) had noted.

## Cause

A read waits for no write that is unanswered. That is right only while the reader can know of the write.

## Fix

A new read looks for unfinished changes of its bytes. If it finds any, the front end is asked whether their clients have gone, and the read waits for those that have. Other reads pass it.
A successor asks again for the reads that it inherits.

| Option | Verdict |
| --- | --- |
| A read waits for every earlier write of its bytes | Simpler. But a destination's read would wait for its held write, and any read for a parked one |
| A ring that starts waits for the last one's writes | It covers no NBD client, and holds up the whole disk |
| Cancel the write | It may have been sent |

## What is left

The agent of another host knows nothing of such a write. So a guest that resets its disk and then migrates, all within one stall, can still read before it lands. The destination's first write ends that.
To close it, the ring's stop would have to wait, and QEMU's monitor with it.

## Tests

`a_guest_that_resets_its_disk_reads_what_its_stalled_writes_leave` fails without the fix. `a_read_waits_only_for_the_writes_of_its_bytes_whose_client_has_gone` tests the agent alone.
