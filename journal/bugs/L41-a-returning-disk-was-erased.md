# L41: a disk that returned after an empty one had stood in was erased

## How it showed

A tester found it by reading. A node starts once with an empty `data` folder, as when that is not mounted, and then with its real one. Its replicas were erased at once.
In the simulator, one of them had the only good copy of a block.

## Cause

A member whose disk seems lost is removed whatever the other copies lack. Like any other, it was then dismissed, and that message is repeated on each new connection.

## Fix

No member is dismissed from a shard on which the volume is placed. Its successor there begins from its data, as after a quarantine. Elsewhere it is dismissed only while some member is whole.

## Tests

`a_disk_that_returns_after_an_empty_one_has_stood_in_is_not_erased`.

## Cost

A removed replica keeps its space for as long as no member is whole, and may report meanwhile that it knows of no target.

## Review

A tester showed the bug on real processes: the returning disk had the only good copy of a block, which was lost before the fix. With the fix it was read within 1.2 s in four runs, on three to five nodes, also after refused reads, writes, snapshots and a second empty start. Six random rounds of empty and old folders, with each copy then made the source of the others, matched a model. Nothing was found.
