# L1301: a replay undoes an acknowledged write of another connection

## Status

Fixed for each write that the agent replays or retries, and for each that was acknowledged before the crash. Open for a write that its *client* sends again, and that another connection has overwritten since the crash.

## Who found it

An independent tester.

## How it showed

A QEMU's long zeroing was under way. A second connection overwrote its first block, and was acknowledged. The agent was killed, and the next one replayed the zeroing. The block read 1, 0, 2 and then 0.

## Cause

The rule that keeps a replay harmless looked only at the same connection's record.

## Fix

A write is not given to the agent while it overlaps an unanswered one of another connection (`host/src/frontend/overlaps.rs`). So nothing can lie on top of a write that may be carried out again, be that by a replay, a resend, or a device's retry for room.
On a connection that does not last, a write also waits for its own connection's long ones, which it could otherwise be answered before.

- A write that waits is handed over as one that has lacked room, so the parcel is still 0.4.0's.
- One whose client has left goes to the agent at once, which keeps it ahead of later requests.
- A replay could begin with the write that waited. So a guest's record is not whole while it has one, and a device's requests are replayed last.

The first fix closed the *earlier* write's connection at a crash. That did nothing for a device, and a QEMU sent the write again as its guest resumed.
To hold only the second reply was simpler, but that write could then be read, and vanish again.

## What is left

After a crash, a client with a `reconnect-delay` dials again and sends its unanswered write anew. If another connection has overwritten those bytes in between, the write lands on that.

The agent can't tell this from a new write: NBD gives a request no identity beyond its connection, and a client may rightly write the same data twice. Nor can it make others wait for a client that may never return.
Only a connection that never closes would cure it. That costs about 5% of an agent's CPU, has a QEMU's monitor hang while no agent runs, and would still leave tools such as `qemu-img`, which are better off with an error.

## What it cost

Overlapping writes of two connections no longer run side by side. Each write is compared with its disk's unanswered ones, which was not timed. A disk may have 256 writes or 16 MiB waiting, and its clients are then not read from.

## Tests

`a_write_is_not_acknowledged_while_another_connections_could_land_on_it_again`, `a_write_waits_for_another_connections_of_the_same_bytes_even_through_a_handover`, and the case `replay_undoes_another_connections_write`.
`a_write_that_its_client_sends_again_after_a_crash_does_not_land_on_a_later_one` shows the rest, and is expected to fail.
