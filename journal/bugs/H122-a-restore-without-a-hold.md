# H122: a restore from a full repository was not held

**Status:** fixed.

## Problem

A tester of workers pruned a full repository during a restore, which then failed. Any failure to store a hold was taken for read-only keys.

## Decision

It then stores an empty hold, which keeps that backup ([H175](H175-a-blank-hold-kept-everything.md)).

**Tests:** `a_restore_is_held_though_the_repository_has_no_room_for_its_hold`.

**Cost:** Storage that refuses even an empty object counts as read-only, since a restore must still run.

## What a tester of the fix found

A killed restore's hold kept a repository full (H175).
