# T1525: a small write waits for the whole of a slow zeroing

## Status

Open. We know of no fix that loses no write and keeps the volume's limit.

## Who found it

An independent tester.

## How it showed

A QEMU zeroed 32 MiB at a limit of 1 MiB/s, and wrote 4 KiB into that range. The answer came after 30.7 s. 0.4.0 gave it in 0.2 s.

## Cause

A write is not acknowledged before an earlier, unanswered one that it overlaps, since that one may be carried out again.

## Fix

Three were weighed:

- **Answer early, and let a crash close the connection.** QEMU or the kernel then sends the zeroing again, which undoes the acknowledged write. That is [L1301](L1301-a-replay-undoes-another-connections-write.md).
- **Answer early, and leave those bytes out of a replay.** That holds only while the connection lasts. It closes if the agent stays away for 15 s, or the holder dies too, and no agent can tell a resent zeroing from a new one.
- **Hurry the zeroing.** A tenant could then pass its limit with one small write.

None was built. File systems don't overlap their requests.

## Tests

`a_guests_small_write_does_not_wait_for_all_of_a_slow_zeroing` is expected to fail.
