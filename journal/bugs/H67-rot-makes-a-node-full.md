# H67: rot in one node's log made it full, and so it repaired nothing

## How it showed

A tester of the attempt at [H57](H57-rotten-blocks-keep-the-log.md) rotted 150 blocks in the log of one node that was 85% used, while its peers were away for 10 s. It said that it was full, and stayed degraded. With two such nodes, all writes got ENOSPC.

## Cause

That attempt counted the slabs that rotten blocks keep against the node's room. A node that is short of room repairs nothing in the background, and only repair frees those slabs.

## Fix

The attempt is undone. It had not ended H57's hang either.

## Tests

None of its own: the store's code is as it was before.

## Cost

H57 is as it was.

## Review

With the attempt at H57 undone, a tester reran both cases, which passed.
