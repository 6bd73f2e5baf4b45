# W80: a node's removal hid a salvage that a rebuild had missed

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester of the first fix of [H73](H73-a-rebuild-that-is-never-enough.md), which had caused it, removed the absent node before the VM's host returned. Its export was then closed, and the old data was served, as in L58.

## Cause

That fix had the sweep pass over removed nodes.

## Fix

It is undone, and H73 is fixed in the rebuild.

## Tests

`a_host_that_returns_with_a_later_attachment_is_heeded_though_the_absent_node_is_removed` failed without the fix.

## Cost

None.

## Review

Not yet reviewed.
