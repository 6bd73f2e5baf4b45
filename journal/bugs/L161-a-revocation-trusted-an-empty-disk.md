# L161: just after a boot, a revocation gave up a last copy unasked

A tester of [L155](L155-an-expulsion-trusted-a-rebooted-survivor.md)'s fix found it. 0.2.0 checks no revocation at all ([L82](L82-a-revocation-gives-up-last-copies.md)).

## How it showed

Both of a volume's voters rebooted, one with a disk that was a moment old, and the other with its disk out of its bay. For about a second, `cert revoke node` of the second asked for no flag.
Its intact disk, which alone had an acknowledged write, could then never return (D9).

## Cause

A running node's own word set how far the other copies had to have come. With an empty disk it had nothing, so any copy would do. Only the survivor's report told of the risk, and that came later.

## Fix

A revocation gives up the disks that are out of their bays too. So a node's word counts only if it runs each voter that the volume has on it. Otherwise it is judged as if it were down, by the other voters alone.

The opposite report, that a survivor is whole, could also outlast a reboot. It now counts only while a voter says, when asked, that it is out of doubt.

## Tests

`demotions::a_voter_whose_disk_is_out_of_its_bay_is_not_revoked_unasked_as_the_other_reboots`, and `a_node_that_lacks_its_voter_is_not_given_up_beside_a_survivor_in_doubt` in `plan`.

## Cost

A node with an empty disk needs the flag wherever it would if it were down. No format changes.
