# A witness that may have gone back proves nothing by silence

## Status

Current.

## Problem

A rebuild of the catalog asks every node, and took "none of them knows of it" for "it never happened". A disk that has gone back in time knows of nothing either.
So a missing mark cleared an old disk ([L85](bugs/L85-an-old-disk-that-nobody-remembers.md), [L120](bugs/L120-a-rebuild-keeps-the-wrong-mark.md)).
A missing tombstone brought a volume back ([H96](bugs/H96-a-deletion-lost-with-two-disks.md)), and a missing roster undid a revocation ([K23](bugs/K23-a-rebuild-undoes-a-revocation.md)).

## Options

None of the losers was built. They differ in what they get wrong, and not in speed.

| What lets a rebooted replica go on beside an emptied voter | Outcome |
| --- | --- |
| The highest mark of each run | Ends L120. In L85 nobody has a mark |
| The catalog still places the volume on its shard | The volume may have replaced both others, and kept that one |
| The catalog's placement is no later than the replica's | The catalog has each placement before the log does. A reboot in between would stop the volume for good |
| No copy has a longer log than those that the replica hears | A deposed target's log may be longer than the true one |
| **No copy, where the catalog has the volume, has applied more** | **Chosen.** If the disk is not old, those are the members that the replica asks anyway |

| What keeps a deletion | Outcome |
| --- | --- |
| A tombstone on a majority of all nodes | On three nodes that is the same two disks. On a hundred it is 51 flushes, and a deletion would need most nodes up |
| **A tombstone on one more node** | **Chosen.** Three disks outlast any two losses |

| When an expulsion needs `--accept-data-loss` for the roster's sake | Outcome |
| --- | --- |
| Always, on three nodes | The flag would become a habit. It is the rule only until version 20 |
| The expelled and all the rebooted nodes are a majority | Any expulsion after a power cut would need it, in any cluster. The promise is for one old disk |
| **The expelled, and one node that can't vouch for its roster, are a majority** | **Chosen.** A mere restart costs nothing |

## Decision

A conclusion rests on something that a witness has, or on a witness that can show that it has forgotten nothing. Otherwise Baton waits or refuses, and says why.

## What went wrong

- The first rule for [L170](bugs/L170-an-expelled-target-cleared-an-old-disk.md) needed a controller where none may be needed.
- A disk that goes back also forgets who was expelled. If that node still runs, the two can pass for a majority ([K30](bugs/K30-a-replaced-catalog-and-an-old-disk.md)). A volume asks a controller first ([L171](bugs/L171-an-expelled-voter-clears-the-survivor.md)).
- The simulator still lets an old disk keep its identity if only the lost catalog had a later mark (`note_catalog_lost`). Nothing is left that differs from a reboot. That excuses no lost write or wrong answer.
