# H220: `rack drain --window` never ended beside hosts that answer no probe

A tester of the fixes found it. It came with the fix of [W215](W215-a-drain-strands-a-host.md), and is in no release.

## How it showed

Each node had 700 volumes, and two hosts had lost the storage network. `node can-stop` said yes, but `rack drain --window` timed out after 25 s, with one of two nodes drained (D8).

## Cause

Volumes are asked 256 at a time, and a silent link held its batch up for 1.7 s. So the second node's check ran out of time, and left the rest to the call's repeat.
That repeat first renewed the drained node's window. This changed the roster, so the check started afresh.

## Fix

- Windows are renewed only once the rack's other nodes are drained.
- Hosts' links are tested while the next volumes are asked. A call waits once for all silent links, and records its progress only after that.

## Tests

`racks::a_rack_with_many_volumes_is_drained_with_a_window_beside_hosts_that_reach_no_node`.

## Cost

A rack's drain that is refused renews no window. No format changes.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
