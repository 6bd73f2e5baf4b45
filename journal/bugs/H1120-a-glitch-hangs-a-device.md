# H1120: a stall of 3 s hangs a block device for ever

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A host with a steady mixed load was cut off from the nodes for 3.2 s at a time. Within 16 cuts its device answered nothing any more, on Linux 6.1 and 6.12, in three runs of three.

## Cause

Four parties waited in a circle.

1. The kernel's sender held the socket's `tx_lock`, and waited for the agent to read a write.
2. The timeout handler of a read held that request's lock, and waited for `tx_lock`.
3. The kernel's receiver had that read's reply, and waited for the request's lock.
4. The agent read nothing from a client that had 2 MiB of replies unread.

## Fix

Unread replies now hold up only a client's reads and its requests for block status. Their headers stay in the connection's buffer, and other requests pass them.
That ends at 128 headers, which is all that the kernel can have outstanding. A handover needs no new field, since those headers are simply unread input.

The rule for a VM whose clients hold 64 MiB also waited for replies to be read. A device is now outside that rule.
A device that another program has connected looks like any client. So under that rule, too, unread replies now hold up only a client's reads. Its writes go one at a time.

The other option was to read a device's socket whatever it has left unread. That would take up to 160 MiB for each device, and would not help a device that another program has connected.

## What it cost

A device's unread replies no longer count towards its VM's 64 MiB. Each device is still bounded by 2 MiB and its share of the agent's window.

## Tests

In `host/src/client/tests.rs`: `a_client_that_reads_no_reply_until_it_has_sent_its_writes_is_served`, `a_client_in_a_crowd_that_reads_no_reply_until_it_has_sent_its_writes_is_served`, `a_client_that_never_reads_a_reply_is_soon_read_from_no_more` and `deferred_reads_are_taken_before_the_end_of_a_clients_requests`.
