# T1641: after a controller's rollback, an upgraded host refuses every node that joins

## Status

Fixed. No release had it.

## Who found it

An independent tester, on real processes.

## How it showed

A controller had been revoked. The other was upgraded with a host, and rolled back. Two nodes then joined again, and the host's VM stalled when the third stopped.

## Cause

The host enforced [the list of keys](../listed-keys.md) that it had saved, and a controller of 0.4.0 sends hosts no later one.

## Fix

The list binds only once version 22 is finalised, when no rollback is left.

## What it cost

As for [T1640](T1640-an-upgrade-shuts-out-a-member.md).

## Tests

`an_upgraded_host_admits_the_nodes_that_join_after_the_controllers_are_rolled_back`.
