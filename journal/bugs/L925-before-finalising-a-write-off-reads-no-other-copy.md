# L925: before finalising, a write-off reads no other copy

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

Until an upgrade from 0.3.0 is finalised, a controller approves a drive's write-off with no reading of the other copies. If those have rotted unnoticed, the last good copy goes.

## Cause

The request for that reading exists only from version 21.

## Proposed fix

Read the copies by ordinary fetches, as [W531](W531-an-overwrite-beside-a-full-node-that-is-behind.md)'s fix does, or wait for a person.

## Test

None. It needs rot on two nodes of a cluster at version 20.
