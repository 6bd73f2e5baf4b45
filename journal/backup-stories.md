# Seeded stories of backups

**Status:** current. The test is [`random_backups`](../crates/baton/tests/it/random_backups/mod.rs).

## Problem

Backups, restores, imports and standbys had had 82 bugs, each found by hand, and no model. Most lay between two commands, or in one that was cut short. The simulator runs neither the command line nor a repository.

## Options

| Option | Verdict |
| --- | --- |
| A model of the repository and the catalog | It would test a copy of the rules, and those were what kept being wrong. Not built |
| Real clusters, and kills at random times | A restore of a small disk takes milliseconds, so its windows are seldom hit, and a seed tells a different story on a busy machine. Not built |
| Real clusters, with the test itself between each command and its controller | Chosen. A command stops before or after a call that changes something, for as long as another step takes |
| A real wrong clock, by `libfaketime` | It is one more package, and would also expire certificates. The same proxy rewrites the snapshots' dates instead |

## Decision

Two clusters share a repository and one VM's name. A story has 100 steps: writes, growth, replaced disks, namesakes, backups of now and of old or partial snapshots, restores, imports, updates, promotions, pruning and deletions.
Half of the commands are stopped at some call. Meanwhile another step runs, a member crashes or a catalog is lost, and the command may then be killed or interrupted.

The judge sees only exit codes, ids and bytes. Each new backup is restored at once, and must be a state that the VM had while it was made. Whatever can be booted or cloned must be whole.
A refusal is a right answer, unless nothing has disturbed the command and the backups are of one line. So refusing everything fails.

A story takes 10 to 50 s in a debug build. On 0.3.0, 11 of the first 18 seeds fail:

| Seeds | What shows |
| --- | --- |
| 8 | A backup of a half-filled volume ([L400](bugs/L400-a-backup-of-an-unfinished-restore.md)) |
| 3, 9, 13 | A clone of one (W450) |
| 2, 5 | A restore that takes a namesake (W451) |
| 7, 11, 17 | A restore that lacks a disk (W452) |
| 10 | A slow clock puts an old snapshot's backup last |
| 14 | A backup of a standby's own volume outranks the VM's newer one |

The last two were new, and are fixed. After the first fixes it also found that a VM could boot on a standby's blank volume, and [W512](bugs/W512-a-former-vm-takes-its-name-back.md).

It does not stop a command within its copying, damage the repository, use a bucket or run workers. Other tests do each of those.

[A second kind of story](../crates/baton/tests/it/random_backups/story/keeping.rs) is about pruning. Its VM fails over, and has its data disk restored. Workers prune by a default or by the VM's own schedule, and `backup prune` runs while the repository's folder is away for moments.
Each volume's newest backups must stay, as must another cluster's under a default, and all must verify. On 0.4.0 each of the first six seeds fails within 20 steps: three on data that was swept (L900), two on a backup that a worker pruned, and one on a write under the bare path.
With L903 or L904 alone put back, three and four of five seeds fail within the usual 12 steps.

[A third kind](../crates/baton/tests/it/random_backups/owing.rs) is about what the default schedule owes. Disks are plugged in, unplugged, deleted, given away and salvaged, the VM stops, its name passes on, and the catalog is rebuilt. Now and then a worker runs, and prunes.
Each detached volume's last write must then be in a backup, and the newest must have all of a running VM's disks. With 20 steps, 6 of the first 12 seeds fail on a build from before [each volume was owed a backup](what-a-volume-is-owed.md). The first 30 pass after it, in 7 to 40 s each.

## What went wrong

- Stops were first drawn among all calls, most of which only read. One seed in four then failed on 0.3.0.
- The judge was too strict in four ways, each of which the guide allows. A standby may need the operator's word to follow a VM to another cluster. A backup of a standby's own volume puts the name in doubt, and is now refused.
  An undone update leaves its disk grown. And a VM that has moved takes its name along, so its successor there is no namesake.
