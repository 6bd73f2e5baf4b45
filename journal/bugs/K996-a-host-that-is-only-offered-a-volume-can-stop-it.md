# K996: a host that is only offered a volume can stop it

## Status

Fixed, from version 22. Until that is finalised an agent of 0.4.0 has no proof to show, so its word must still be taken.

## Who found it

A reviewer, by reading.

## How it showed

A migration's destination claimed to have seen a log entry that the target lacked. The target then stopped, until its node restarted.

## Cause

That stop guards against disks that have gone back in time, perhaps to before the destination's claim. But the host's word had no proof.

## Fix

[Targets seal the destination's first stamps](../sealed-stamps.md), and stop for a destination only if it shows such a seal. Without one it is turned away, so it reads nothing stale.
A held destination's proof stops the target too, which takes back what [K55](K55-a-held-destination-halts-a-volume.md)'s fix had cost.

An owner is believed as before, since it could overwrite the volume anyway. So is a host to which an idle volume is being attached.

## What it cost

It needs version 22. A migration of one disk takes one more commit at `begin`. Each disk's migration takes about four more small replies. Later reads and writes carry nothing more.

## Tests

`a_host_that_is_only_offered_a_volume_cannot_stop_it`. `a_destination_whose_claim_is_forgotten_stops_the_target_with_its_proof` shows that the stop has stayed.
