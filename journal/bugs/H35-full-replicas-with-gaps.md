# H35: reads of a filling clone on full nodes hung after a rolling restart

## How it showed

Three full nodes held a clone that was still filling. Each was restarted in turn, and reads then waited until there was room. A tester of [W10](W10-reads-that-needed-room.md)'s fix found it.

## Cause

A replica that has missed an entry has a gap in each unfilled extent, and a full node never closes those. A read then needs the members' patches as well as the origin's, and only the origin was asked.

## Fix

If the extent has such a gap, the members are asked too. Patches in memory are now limited by their size, and the largest goes first, so that the origin's don't push out the members' small ones.

## Tests

`a_clone_that_does_not_fit_is_read_after_each_of_its_nodes_has_been_away`.

## Cost

Such a read takes two more round trips. Many reads at once whose members' patches are large too may have to fetch them several times.

## Review

By reading only. The new job only fetches what repair would, and a patch that is dropped from memory can only delay a read. Each patch is tried as soon as it has come, so the origin's need not outlast the next. Nothing was found.
