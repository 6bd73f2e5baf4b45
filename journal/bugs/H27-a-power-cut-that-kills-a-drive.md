# H27: after a power cut that kills a drive, the write-off and the doubt wait for each other

Fixed: what is called open below was ended by [one rule for letting a copy go](../letting-a-copy-go.md). It came with [the wait after a reboot](L1-old-disks.md). One command ends what is left.

## How it showed

The outside check rebooted all nodes, and one came back without a drive. All I/O was held until an operator acted. Before L1's fix it went on at once.

## Cause

That node stays down until its volumes are served without it. The other two are in doubt until they have heard from it.

## Fix

The node lists its replicas in its request, each with the last entry whose data the write-off may cost. If a volume has a voter in doubt, the leader needs no target for it. It approves if both other
voters answer, and one is whole and as far on as all three. The node then starts, and answers the doubts itself. Entries that are intact stay in its log, so the others still catch up with them.

The node can list its replicas if it has read each log to its end, or if every drive is in its place and has failed no read. What is missing then is destroyed. An empty folder under a file system that is not mounted
is not in its place: the node remembers in `mounts` where each was mounted.

No repair runs while a volume waits, so at first a voter that was catching up stood in for nothing. It now does if it lacks only writes that the other, which is whole, has applied. Or has logged, if both logs end in one epoch. Either way the logs agree on them,
and the repair that follows needs nothing from the node. That holds for a node that runs too (seed 1400001958). And a replica counts as a voter if the other has applied its promotion. The simulator's seed 1300000893 showed that one which had not heard of it blocked the write-off for good.

A node that runs, can't flush, and answers that it has no copy of a volume gets the same rule. New seeds 920007938 and 920008636 showed the need.

## What is left

- **A drive with a log can't be opened or read.** No fix is safe. It may be intact, and have the only copy of a write that another disk has lost, and nothing tells that from a dead drive beside sound disks.
  That is L1's argument, and the node counts as away. `a_drive_that_is_away_after_a_power_cut_is_not_written_off_beside_an_old_disk` shows the run in which going on would lose the write.
- **A log's drive dies while its node runs.** The node can't flush its answer to a doubt, so it is away until the write-off, 10 s later. No operator is needed (seeds 1400011776, 1400018304 and 1300026304).
  The log now goes on on another drive, if one has room: `a_reboot_beside_a_log_on_a_dead_drive_waits_for_no_write_off`.
- **The lost drive has the data of an entry that neither other voter has.** By the same argument, that may have been acknowledged.
  A node that runs is taken to have such data if its log is the longest (seed 1400009063). If it was the target, it might know better, and is not asked.
- **The other voter with the longest log has damage, or lacks writes that the third has not applied,** or neither is whole. The lost drive may then have the only good copy, and an empty drive may only stand in for it ([L44](L44-a-partial-list.md)).
  **Still open:** the rule compares copies, and not blocks or entries. So it also waits where two flawed copies would mend each other, or the third has logged those writes in an earlier epoch, and not applied them. `two_replicas_stand_in_together_if_one_has_logged…` is expected to fail.

`baton status` names `baton node trust-disks`, after which the write-off follows by itself.

## Tests

`a_power_cut_that_kills_a_drive_needs_no_operator` and `a_drive_that_is_not_mounted_after_a_power_cut…` on real processes. In the simulator, `a_power_cut_after_which_a_drive_is_empty…` and `a_power_cut_that_kills_a_drive_with_no_log…`.
`a_power_cut_that_empties_a_drive_during_a_catch_up_needs_no_operator` was expected to fail. The rule has tests of its own in `plan`. The random runs excuse [only those cases](../replaced-tests.md#write-offs-after-a-reboot).

## Cost

New fields in the request and in a copy's description, and a small file in `data`. An empty device that has taken the path of one that is only away passes for its replacement.

## Review

The rules for a catch-up and a promotion: not yet reviewed.

A tester cut the power of all three nodes 82 times under load, with one to three drives each, and mostly with a laggard. Some or all of one node's drives came back empty or old. All was whole within 5 s each time, with no operator and no wrong byte. With real mounts, a drive that was not mounted made the volume wait, also through a second start, and a new empty file system was written off at once.
The list of what is left undid L39's fix: that is L44. `mounts` can't tell a missing bind mount from the same file system, nor, by reading, a container's view of a disk that is not mounted.

A tester cut the power of all three nodes 67 times during a catch-up, and took a drive of the target. In 28 runs under a plain load, the write-off followed at once each time, also in the 6 in which the copy with gaps had the longest log. In 39 staged runs, with trims and snapshots, 13 were written off and 26 waited, among them all 8 in which the whole copy was on an old disk that lacked writes. No byte was wrong. What is left is wider than "only just logged": if the whole copy's node stopped within 1.3 s of its last write, and the other's gap ends with that write, the write-off mostly waits. After 4 s of rest it never did for an empty drive. Presumably the record that an entry is applied is flushed late. The rule for a promotion was only read, and seems sound.
