# W211: a standby stops if both clusters' clocks were ahead

**Status:** fixed.

## Problem

A tester of reports set both clusters' clocks ahead for one backup and its update. The follower then skipped later backups in silence (C8, D6, O10). The fix of W176 went by the update's date, which was in the future too.

## Decision

Snapshots' numbers order the backups, as in [L150](L150-a-standby-goes-back.md). Where only dates can, and both are in the future, the follower fails and says how to go on.

**Test:** `repositories::times::a_standby_goes_on_though_both_clusters_clocks_were_ahead`.

**Cost:** None.
