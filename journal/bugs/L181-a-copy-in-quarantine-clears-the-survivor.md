# L181: a copy in quarantine ended the only other voter's doubt

A tester of the fixes found it. 0.2.0 checks no revocation at all.

## How it showed

It is [L161](L161-a-revocation-trusted-an-empty-disk.md), with an old disk in the bay in place of an empty one. Baton saw that the disk was old, and held the I/O.
But the status said that an expulsion would lose nothing, and `cert revoke node` asked for no flag. The real disk, which alone had an acknowledged write, could then never return (D9, O10).

## Cause

A replica in doubt needs answers from a majority. An empty disk doesn't count for that, but a copy in quarantine did. With only two voters, its answer was enough to make the survivor sure.

## Fix

A copy in quarantine still answers, and may hold a replica back, but makes no majority. So the doubt lasts until the real disk is back or is expelled, as beside an empty disk.

An old disk that no witness has yet condemned still counts. That is the limit of two old disks in `docs/LIMITS.md`: such a volume is served without the write, with no operator involved. A doubt that ended so does not return if the disk is condemned later.

## Tests

`demotions::a_voter_with_an_old_disk_in_its_bay_is_not_revoked_unasked_after_the_other_reboots`.

## Cost

Giving up one of two voters whose disk is old needs `--accept-data-loss` if the other has since rebooted. No format changes.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
