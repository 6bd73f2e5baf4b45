# W316: a clone waited for room to copy what it had trimmed

## How it showed

A tester of room found it, on 0.2.0 too. Another VM took the room of a clone that was filling. The clone was trimmed whole, and its image and snapshot were deleted. Nothing was freed, and writes still got ENOSPC.

## Cause

A filling clone fetched all of its base, whatever it had replaced, and kept its origin until then.

## Fix

From version 20, a fill skips each extent that the clone has replaced, in its oldest snapshot too (`store/src/heir.rs`). The base is left with a gap there, just as when it [shrinks](W250-a-deleted-image-is-never-freed.md).

## Tests

`a_clone_on_full_nodes_lets_go_of_an_origin_that_it_has_trimmed_whole` fails without the fix. The tester's case and its control pass.

## Cost

It needs version 20. A clone that still needs a part of its image keeps all of the image, and all that it has copied, until it has that part.

## What a tester of the fix found

Clones were trimmed while they filled, with a snapshot, a sibling, clones of the clone, a deleted image, two removals and a wiped node. Both runs read right.
