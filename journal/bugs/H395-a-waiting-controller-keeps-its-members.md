# H395: a rebooted controller waited beside peers that worked, and kept its members

It came with [W5](W5-old-catalog-closes-disks.md)'s fix.

## How it showed

A tester of the fixes found it. With three of six nodes dead, one of three controllers rebooted, and held its calls. `baton catalog trust` succeeded at another.
A node kept the waiting one as its gateway, got no witness after a reboot, and its volume stalled.

## Cause

Each controller judged alone whether it may be restored, and the operator's word reached only one.

## Fix

Only a controller whose guard is open raises the leader's heartbeat. One that waits, and sees it rise twice, takes that as it would an operator's word. So the word spreads too, within an election.
To send the call to every controller would miss those that `--api` doesn't name, and to gossip it would need a new message.

## Tests

`a_rebooted_controller_goes_on_beside_one_node_if_a_peer_uses_the_catalog`.

## Cost

One more read in each round while the guard is closed.
