# L52: a map page that only seemed rotten was given up

## How it showed

A drive gave the same wrong bytes for a page in eight reads, and its label right between each two. The page was dropped, though it was stored right. If all three replicas did so before any was repaired, the extent's older blocks got EIO for good.
The author of [L50](L50-wrong-reads-of-the-log.md)'s fix found it by reading.

## Cause

Those are the very answers of a drive on which the page has rotted, and a rotten page was dropped at once, with its blocks' homes.

## Fix

Such a page is kept, and each use of it tries the drive again. To repair it looks as a dropped one did: the replica asks for all that the page speaks for, gives others its later writes with a gap for the rest, and makes nobody wait.
It is dropped only when

- other replicas' patches have shown that they have all that it may hold, but for what a clone's origin still keeps;
- every block of the extent has been overwritten;
- the store has gone back in time, and has yet to verify it, so that it may be another's; or
- it holds up the drain of a drive, as with a damaged block.

## Tests

`a_page_outlasts_a_drive_that_gives_the_same_wrong_bit_in_all_but_its_label` was expected to fail. `a_page_outlasts_a_repair_from_a_replica_whose_page_seems_rotten_too_and_a_restart` adds a second replica,
and `no_block_is_lost_though_a_map_page_seems_rotten_on_every_replica_for_a_while` has all three in the simulator. All fail without the fix.
The four `a_page_that_seems_rotten…` tests show that keeping it stops no repair, overwrite or drain.

## Cost

No format has changed. So a restart forgets a rotten page that has not been repaired, until a read or the scrub finds it again.

The rest is by reading, and needs a page that has truly rotted, and that the other replicas can't replace. Until its extent is overwritten or trimmed, a clone of it keeps its pin, its row may not sink, and the replica closes no gap in that extent.
While pages seem rotten their blocks count as lost, as damaged ones do, so a move of such a replica still gives them up.

## Review

A tester ran the marked test, which fails as marked, and its twin with a garbled label too, which passes. It shows that one store gives up a page that is stored right. The EIO on three replicas follows only by reading.

A tester read the change and rotted a volume's map pages for real, in six runs: on one, two and three replicas, and on two with a bad block on the third. Each node had one or two such pages. The runs cloned, reverted, deleted the snapshot, drained a drive and restarted nodes. No read was wrong or hung. With a good page left nothing got EIO, and with the bad block only that one did. Where all had rotted, an overwrite or a trim made the volume healthy within a minute, and gave its room back. Pages that only seem rotten were not tried on the real system.
