# W1501: a rollback takes nodes from 10% to 109% full

## Status

Fixed. It came from the fix of [W937](W937-snapshots-take-room-that-nothing-shows.md), and was in no release.

## Who found it

An independent tester of the core.

## How it showed

An unfinalised cluster took 30 snapshots of scattered writes, and was rolled back to 0.4.0. Every write then got ENOSPC.

## Cause

[A row's price](../row-price.md) fell at once, whatever the cluster's version. 0.4.0 charges 64 KiB for each.

## Fix

The price falls only from version 22.

## What it cost

Until then, nodes fill as soon as 0.4.0's do. Plans and reports show that.

## Tests

`rows_count_as_an_earlier_release_counts_them_until_the_cluster_is_finalised`, and the tester's case.
