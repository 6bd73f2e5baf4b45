# W281: a copy from an old disk was listed as a whole replica

A tester of the fixes found it by reading.

## How it showed

A node's disk went back in time, and was found out. `baton volume copies` called its copy a whole replica, though it had no vote and lacked a write (O10).

## Cause

The API did not pass on whether a copy is a member.

## Fix

A copy has the field `quarantined`. The list and a salvage's plan say that it is from an old disk.

## Tests

`a_rebuilt_catalog_is_a_witness_against_an_old_disk_and_shuts_out_the_revoked`.

## Cost

One field in the API.

## What a tester of the fix found

A restored disk is called old, both in `volume copies` and in a salvage's plan.
