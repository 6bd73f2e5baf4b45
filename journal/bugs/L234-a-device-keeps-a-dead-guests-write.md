# L234: a block device keeps a dead guest's write for the next attempt

## How it showed

A review of admitted limits found it. A migration fails at its end, and the destination's guest is destroyed with a write held. The source writes on. A second attempt uses the same connections and succeeds, and the old write lands (P9). Nova makes new connections, and so is safe, as are sockets.

## Cause

The kernel's client outlives QEMU, so the agent never learns that the writer has gone.

## Fix

A hold counts the source's writes. While a write waits, a host with devices asks every disk's log for that count, and once more after a yield.
If it has risen, each write that came before the earlier question gets EPERM. A source that has handed its guest over writes no more, so no good guest's write fails.

| Rejected | Why |
| --- | --- |
| Comparing sequence numbers | They also count snapshots, and would fail a good guest's write |
| Failing the write only when the hold is lifted | `switch` ends the count, and until then the kernel could send the write again to a restarted agent |
| Failing every held write when the count rises | The next attempt's guest may have written by then |

[L235](L235-a-dead-guests-write-that-looks-new.md) remains.

## Tests

`a_devices_write_from_a_failed_attempt_is_not_applied_when_the_next_attempt_succeeds`, and `a_snapshot_at_the_source_fails_no_held_write_of_a_device`.
Both run the real agent against the real log's state, with no kernel.

## Cost

A field in `HeldOffer` and one in `Hold`, so it needs a migration that began at version 20. On a host with devices, a switch takes one more read of each log.
There, a stale guest's writes fail and don't wait, even through a socket.

## What a tester of the fix found

No good guest's write failed in 91 moves of three disks, with snapshots, faults of nodes and restarts of agents. But a dead guest's second held write landed, if it and the source's last write fell between two questions. Once, so did the tail of a 24 MiB write. Those are part of L235.
