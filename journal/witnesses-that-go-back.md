# A witness that may have gone back proves nothing by silence

## Status

Current.

## Problem

A rebuild of the catalog asks every node, and took "none of them knows of it" for "it never happened". A disk that has gone back in time knows of nothing either.
So a missing mark cleared an old disk ([L85](bugs/L85-an-old-disk-that-nobody-remembers.md), [L120](bugs/L120-a-rebuild-keeps-the-wrong-mark.md)).

## Options

None of the losers was built. They differ in what they get wrong, and not in speed.

| What lets a rebooted replica go on beside an emptied voter | Outcome |
| --- | --- |
| The highest mark of each run | Ends L120. In L85 nobody has a mark |
| The catalog still places the volume on its shard | The volume may have replaced both others, and kept that one |
| The catalog's placement is no later than the replica's | The catalog has each placement before the log does. A reboot in between would stop the volume for good |
| No copy has a longer log than those that the replica hears | A deposed target's log may be longer than the true one |
| **No copy, where the catalog has the volume, has applied more** | **Chosen.** If the disk is not old, those are the members that the replica asks anyway |

## Decision

A conclusion rests on something that a witness has, or on a witness that can show that it has forgotten nothing. Otherwise Baton waits or refuses, and says why.
