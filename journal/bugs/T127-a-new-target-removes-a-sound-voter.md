# T127: a new target removes a sound voter

## Status

Fixed. Seen only in simulation, with no loss and no wrong answer.

## How it showed

[The stricter judge of failure domains](../strict-judges.md) failed seed 674. A node came back with an empty drive, and had a vote again 90 ms after it had stopped. The target then moved.
The new one removed that voter, added a learner on the node's former disk, and replaced that 80 ms later. Had no demoted member been at hand, the volume would have had two voters meanwhile.

## Cause

A target took a shard that was in touch with another disk to have lost the member's. But its last round trip may be older than the member. A peer stays in touch for up to 2 s without one, so the whole rebuild must fit in that time.
The removal is an ordinary change of members, and the successor begins from the removed copy's data.

## Fix

Another disk counts only in a round trip that began after the replica last learnt of a new member. Until one has ended, the member is merely out of reach, and the target looks again at each heartbeat.

## What it cost

A disk that is lost just as a member is added, or as the target's replica is loaded, is noticed up to two heartbeats later.

## Test

`a_new_target_keeps_a_voter_whose_new_disk_it_has_yet_to_hear_from`. The judge still has its excuse for this bug, which should now go.
