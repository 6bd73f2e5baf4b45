# W29: a repair beside an unreadable page could bring back an earlier version of a block

## How it showed

A replica could not read an extent's page, and had deleted a snapshot that its source still had. So the patch had two versions of one block, and the later was damaged. Reads then returned the earlier one.

Found by the author of [W15](W15-eio-beside-a-good-copy.md)'s last fix, by reading. W15's first fix caused it.

## Cause

The damaged version was left out, since the page might have a good copy. The earlier one became a delta, and a delta overrides the page.

## Fix

When a version is left out, so are the earlier ones of that block in that row.

## Tests

`an_earlier_version_does_not_stand_in_for_a_bad_one_that_the_page_has`. Its patch is made by hand.

## Cost

None.

## Review

A tester looked, by reading, for other ways in which an earlier version could override the page: a patch in several parts, a source that leaves out what it can't read, a fill, and zeros whose versions differ between replicas. Each is withheld or harmless. The runs for W15 deleted snapshots beside unreadable pages and lagging replicas, and had no wrong byte. No break.
