# L150: a standby goes back as backups from the future are deleted

**Status:** fixed.

## Problem

A tester of reports deleted such backups newest first. The follower applied each older one in turn, and a promotion gave old data (D6, B15). The fix of W176 had caused it: by its date, every such backup was made after the last update.

## Decision

If the newest backup is dated before the applied one, and they share a volume, their snapshots' numbers decide. A cluster gives those out in order, whatever its clocks say. The follower's hold keeps the applied backup's number after that is deleted.

Dates still decide if there is no hold (read-only keys), if no volume is shared, or if 0.2.0 made either backup. The applied backup must then be in the future by the follower's clock, and the other between the last update and now.

**Test:** `repositories::times::a_standby_does_not_go_back_as_backups_from_the_future_are_deleted`.

**Cost:** A few more reads at each look, while the applied backup is deleted. Where dates decide, they rest on the clocks of the follower and its cluster.
