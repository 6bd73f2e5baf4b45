# L436: a revocation or a write-off gave up the last good copy of a block that had rotted unnoticed

## How it showed

It was an admitted limit. A block had rotted on two nodes, and no read or scrub had met it. Both copies passed for whole, so the third node could be revoked, or its failing drive written off, with no warning. The block then gave EIO for good.

## Cause

A copy is whole as far as its store knows, and the scrub takes a week. Only an expulsion had the survivor read its copy first.

## Fix

From version 21 a controller can send `Reread`. The shard begins to read its copy, and describes it as being verified until it is through. The release's usual rule is then applied to those answers, so there is no second meaning of "whole". Rot that is found is repaired from the node that is to go, if that still reads. If it can't be, the revocation is refused and the write-off waits.

A reading is tied to its cause, which is the node or the write-off's id. So a repeated call goes on with it, and another revocation reads anew.

| Choice | Why |
| --- | --- |
| Both survivors read, and the first that is whole will do | To pick one would halve the reading. But the pick may be behind, or damaged, and would change between calls |
| A revocation waits 2 s, and then gets 503 | The reading of a large node takes far longer than a call. `--accept-data-loss` still shuts a hostile node out at once |
| Any write-off on a node that runs | A drive that fails every operation may read again, and nothing tells it from a dead one |
| No reading for a node that can't start | It would keep all of that node's other drives out of use meanwhile |

A join that takes a node's name is checked as a revocation is. A removal needs no reading: it erases the old replica only once the new one has copied every block.

## What went wrong

The first build lost the test's last write in 4 runs of 13. The dead node had been the target, so the survivors had logged that write and not applied it, and the store reads only what is applied. A shard now waits up to 3 s for what it had logged.

## Tests

`a_node_is_not_revoked_with_the_last_copy_of_blocks_that_have_rotted_unnoticed`, and `a_failing_drive_is_not_written_off_with_the_last_copy…`.

## Cost

Each shard that shares a volume with the node reads its copy once, two extents at a time. That is up to twice the node's data, spread over the cluster. The rebuild begins that much later. Neither was measured at scale.

## What is left

Nothing is read before version 21. The write-off of a node that can't start, and a rebuild's `--expel`, were left out at first: that was [L460](L460-a-write-off-at-a-start-reads-no-copy.md).

## What a tester found

One block rotted on two nodes, and the third was revoked under load. It was in a volume, a snapshot, a deleted volume's snapshot, a clone's base, a merging layer, a reverted or rewound volume, or a loose block.
It was mended first each time. With the third node dead, the revocation got 409. With `--accept-data-loss` the read was lost ([H400](H400-a-read-waits-for-an-expelled-node.md)). Write-offs were only read, and not run.
