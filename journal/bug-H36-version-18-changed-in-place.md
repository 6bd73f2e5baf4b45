# H36: a cluster from an earlier commit of version 18 is not refused by name

**Open until version 18 is sealed.**

## How it showed

The outside check started a newer build on a cluster that 48e5a11 had made. Each node took its intact drives for damaged, all I/O was held, and `status` advised a write-off. Going back to the old build lost nothing.

## Cause

All of these fixes share one version, whose formats change in place until it is released.

## Fix

None. No release has an earlier form of 18, and the changelog says what to do. Raising the oldest version to 19 before the release would refuse such clusters by name.

## Test

None: it needs a build of another commit.
