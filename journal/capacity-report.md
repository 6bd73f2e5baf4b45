# The capacity report

## Status

Current.

## Problem

Status named the copies that wait for room, but only after the loss. An operator needs to know before it.

## Options

- **Compare the free space with the largest node.** That is wrong with three racks, where only the lost node's own rack can take its replicas. For the same reason the largest node need not be the worst.
- **Book each node's replicas, and each rack's, on the rest,** with the forecast that status uses after a real loss.

## Decision

The second. A test on real processes loses the node that was said to be short, and sees the rebuild wait for that much, to within 8 MiB.
With 40,000 volumes on ten racks, it finds a rack repairable at 77% full and not at 79%, as the guide says.

A report reads every volume's row. At 40,000 volumes that took 1.0 s from the embedded catalog, and 110 losses took at most 0.7 s more to book.
Each is one run, of a test build, on a machine with four times as much work as cores. A release build and etcd have not been timed, so the goal of one second is not shown.
For its alerts the leader makes a report every 5 s plus 10 ms for each volume, which is seven minutes at that size.

## What went wrong

Nodes report neither the size of a shared image nor what snapshots keep.

- Sharing is worked out as the replicas' footprints less the node's use. An image is taken to be as large as its smallest clone.
- Snapshots have no column. Counting them walks each volume's map, so that needs a running count in the store.
