# T4: A node that lost only large packets stayed the target

## How it showed

One node after another got no packet over 1,500 bytes, as behind a switch port with the wrong MTU. From the second on, its volumes waited for as long as the fault. The outside check found it.

## Cause

A connection was given up at its first large packet, and made again at once, since a handshake is small. Each new one passed a few heartbeats. So the node was never silent for long enough, once its peers had become patient.

## Fix

On a connection that carries data, each side's greeting is padded to fill a packet, up to 9 KiB. Over such a path it never comes up, and the node counts as lost. Connections to controllers are not padded.

## Tests

`a_link_that_loses_large_packets_does_not_come_up`, and `a_target_that_gets_no_large_packets_is_replaced_in_time`. In the outside check's four scenarios, the longest wait is now 1.5 s.

## Cost

Two more packets for each connection. Such a node can no longer confirm reads or vote either, so beside a dead node its volumes have no majority at all. Their writes waited before, too.

## Review

A tester dropped packets of over 1,500 bytes to, and then from, the target of the moment, four times each. The target moved each time, and no request waited over 1.6 s.
