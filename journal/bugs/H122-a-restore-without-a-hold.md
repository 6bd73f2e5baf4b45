# H122: a restore from a full repository was not held

**Status:** fixed.

## Problem

A tester of workers pruned a full repository during a restore, which then failed. Any failure to store a hold was taken for read-only keys.

## Decision

It then stores an empty hold, which keeps all of that VM's objects.

**Tests:** `a_restore_is_held_though_the_repository_has_no_room_for_its_hold`.

**Cost:** Nothing of that VM is freed meanwhile. Storage that refuses even an empty object counts as read-only, since a restore must still run.
