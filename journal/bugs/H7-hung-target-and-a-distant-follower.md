# H7: a target on a hung drive is never replaced if one follower is slow to answer

## How it showed

With one follower 200 ms away, the target's only drive hung. Both followers found it sick, but reads waited until the drive came back.

The review that made the list found it.

## Cause

The target answered each pre-vote with an append, which made the candidate a follower again before the distant voter's grant came. Appends were ignored only for the first 300 ms of the sickness.

## Fix

If the target is still wanted gone after a second, the followers hold still for later tries too: each when it stands, or hears the other stand. A hold lasts as long as an election needs with that voter ([H8](H8-elections-on-slow-drives.md)), and a second passes before the next.

## Tests

`a_target_leaves_a_hung_disk_in_time_though_a_follower_is_far_away`, and `…though_its_followers_are_far_from_each_other`. The longest wait in those is 6.1 s. The benchmark's run that showed it now passes, with 3.8 s.

## Cost

While a sick target can't be replaced, its writes wait through each hold: 0.3 s where the voters are near and quick, and at most 6 s.

## Review

By reading only. Safety is Raft's: a hold only drops appends, as a network may, and changes no vote. It starts no election either, since it needs the same sickness as before. No way to make targets flap was found.
In the worst case writes wait for 6 s of every 7. LIMITS.md now says so.

The same commit has a change that neither file tells of: a voter now counts from when it was first found again (`met_at`), and not last. So if the whole network stops twice, and in between the followers hear each other but not the target, they may
replace a sound target as soon as it is back. `a_network_that_stops_twice_moves_a_target_once_at_most` shows that one move, in five seeds of eight. It stays: a follower sees just the same
when its target is dead and its voter stalls ([H5](H5-stalling-follower.md)), and must then elect.
