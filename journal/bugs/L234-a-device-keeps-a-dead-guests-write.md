# L234: a block device keeps a dead guest's write for the next attempt

## How it showed

**Open.** A review of admitted limits found it. A migration fails at its end, and the destination's guest is destroyed with a write held. The source writes on. A second attempt uses the same connections and succeeds, and the old write lands (P9). Nova makes new connections, and so is safe, as are sockets.

## Cause

The kernel's client outlives QEMU, so the agent never learns that the writer has gone.

## Fix

None was built. The destination could fail each held write after which the source has written. That needs a count of the source's writes in the hold, switched on by a new record: sequence numbers also count snapshots, and would fail a good guest's write.

It would still miss a write that the kernel sends again to a restarted agent, which looks new.

## Tests

`a_devices_write_from_a_failed_attempt_is_not_applied_when_the_next_attempt_succeeds`, which is expected to fail.
