# T15: with a failing drive on every node, and the others nearly full, writes wait or get ENOSPC

**Open.**

## How it showed

A tester of [H3's last fix](bug-H3-detours-use-up-the-slabs.md) had three nodes of two drives, 78% full. One drive of each failed all of its writes, and I/O stalled for 21 s, until that ended. It had been 5 s before the fix.
Where they refused all but their headers, one was written off, its node became full, and an overwrite got ENOSPC. The earlier code had stalled for 22 s. Each is one run, and nothing was lost.

## Cause

By reading: since that fix a failing drive's room does not count, and the sound drives had too little. A drive also passes for sound 2 s after its last try, and so can justify another node's write-off.

## Fix

None has been tried. H3's fix stays, since without it such a node could stop for good.

## Test

Expected to fail: `a_nearly_full_node_goes_on_committing_beside_a_drive_that_fails_every_write`. It also fails if a failing drive's room is counted again, so that is not the whole cause.

## Review

Not yet reviewed.
