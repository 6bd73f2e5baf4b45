# L79: a backup built on a damaged object

**Status:** fixed.

## Problem

A tester of backups cut a pack short. The next backup exited with 0, and did not restore: it had checked only that the pack was listed. With keys that can't delete, `--full` did the same, since it resumed the run of a finished backup whose hold had stayed.

## Decision

A backup audits what it shares, and sends again what is damaged: see [the design](../whole-backups.md). It reads whatever it takes from a resumed run, and resumes no run that has ended well.

**Tests:** `repositories::faults::a_backup_sends_again_what_was_cut_short_and_says_so`, and three in `crates/backup/src/tests/damage.rs`.

**Cost:** Each backup lists the VM's objects twice, and fetches about 256 MiB or a sixteenth of what it shares, whichever is more. The first after an upgrade fetches it all.

## What a tester of the fix found

90 backups by both releases, with random damage and both releases' pruning, each restored exactly with both. Backups with one parent never moved the audit on (L130).
