# L52: a map page that only seems rotten is given up (open)

## How it shows

A drive gives the same wrong bytes for a page in eight reads, and its label right between each two. The page is dropped, though it may be stored right. If all three replicas do so before any is repaired, the extent's older blocks get EIO for good.
The author of [L50](bug-L50-wrong-reads-of-the-log.md)'s fix found it by reading. It is what that leaves.

## Why it is open

Those are the very answers of a drive on which the page has rotted. A drive that garbles any share of its reads, wherever they fall, gives them less than once in 20,000 tries.

Such a page could be kept as unreadable, and the store's own tests of damage pass so. But a replica gives repair nothing of an extent whose page it still hopes to read, not even the later writes that need no page.
By reading, real rot would then leave a volume flawed that is mended today, as in `a_lost_map_page_is_refilled_from_a_laggard_when_the_third_disk_is_lost_too`. That has not been run.
A fix needs a page that counts as dropped, keeps its place and its blocks' homes, and can be merged back in.

## Test

`a_page_outlasts_a_drive_that_gives_the_same_wrong_bit_in_all_but_its_label`, marked as expected to fail.

## Review

Not yet reviewed.
