# Draining a rack

## Status

Current.

## Problem

A rack's maintenance needed a loop over its nodes, which could be refused half-way. To keep rebuilds from starting, the operator had to raise `grace_s` on every controller.

## Options

- **Check the whole rack, and commit once.** With three racks that asks every volume within one call's 6 s. A fleet too large for that could never be drained.
- **Check and commit a node at a time,** each time counting the whole rack as stopped. A repeat goes on from where the last call ended.

## Decision

The second. The command first asks `can-stop` for each node, so that a refusal seldom leaves any drained. Both use the check that a node's drain does.

The window is a time in each node's row, so it outlives restarts of nodes and controllers. Until then the planner sees the node as having only just left.
It is at most a day, since the volumes have two replicas meanwhile. It does not put off a demotion.

## What went wrong

The window is not in the roster, so a rebuild of the catalog forgets it. That costs only copying.
