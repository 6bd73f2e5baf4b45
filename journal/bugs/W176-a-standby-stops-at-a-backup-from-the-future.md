# W176: a standby stops at a backup that is dated in the future

**Status:** fixed.

## Problem

A tester of workers found it by reading, beside W172. A follower compared only backups' dates. Once it had applied one from a clock that was ahead, it skipped all later ones in silence, even after that one was deleted (C8).

## Decision

It also applies a repository's newest backup if that was made after the standby's last update, by the date of the update's snapshot. So the deletion of a backup does not take a standby back to an older one.

**Test:** `standbys::a_standby_goes_on_from_a_backup_that_was_dated_in_the_future`.

**What went wrong:** Dates did take a standby back, and missed a case. [L150](L150-a-standby-goes-back.md) has the rule that replaced this one.
