# W460: nothing shows which volume fills a node

## How it showed

A volume that took 400 MiB of each node, by scattered writes, showed 25. Snapshots that took 249 MiB showed 17.

## Cause

`used_bytes` and `held_bytes` counted blocks of data. But room goes by units.

## Fix

A volume has `occupied_bytes`: the footprint that its target already reported for moves, less the image that a clone shares. `used_bytes` is as it was.
A snapshot's `held_bytes` is now what the API always said: the room of the layers on either side of it, less what they would take as one.
Both lists take `--by-space`. The client sorts, since only the targets know the figures.

A clone's image counts for no volume. `baton capacity` shows what clones save by sharing.

## Tests

`lists_by_space_begin_with_what_occupies_the_most_though_it_has_the_least_data`, and `check_deletion` in the store's model of snapshots.

## What a tester found

The case and its control pass. The volume with 25 MiB of scattered data shows that it occupies 401.6 MiB, and snapshots whose overwrites took 24 MiB of each node show 24.3.
The figures were not checked for clones, or under faults.
