# W1302: after a crash and a reload, a write that has landed gets EPERM

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A write landed, and its agent crashed. The next one replayed it while cut off from the nodes, and was reloaded. After a switch the source got EPERM, and the destination read the write's data.

## Cause

Only the record knew that a request was replayed, and a handover or a full record drops that.

## Fix

The client keeps the list of its replayed writes, and a handover passes it on in the annex.

## What it cost

One more field in the annex. A successor that does not know it passes over it, and may still give EPERM.

## Tests

The case `eperm_for_a_replayed_write_that_landed`.
