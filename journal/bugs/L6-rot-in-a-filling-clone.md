# L6: One rotten block on one replica of a filling clone was lost for good

## How it showed

The target had filled an extent and the followers had not. A block rotted on the target. After a rolling restart, or in a clone of that clone, it got EIO for ever, though the source had three good copies.

The review that made the list found it.

## Cause

Only an unfilled extent was ever borrowed. A peer's damaged block closed the origin's gap, the pin ended, and repair took the unfilled followers' answers for proof that nobody had the block.

## Fix

The origin is repair's last source for as long as the volume has one. A replica with a damaged block borrows that extent again, and takes just the good blocks that it lacks.
Nothing is lost, or lent as lost, until the origin has said so too, and until then the replica does not report that it is filled.
A peer's damaged block may still close the gap. That is harmless now, and it covers rot that comes after the fill by the same path.

## Tests

- `a_block_that_rots_on_one_replica_of_a_filling_clone_outlasts_a_rolling_restart`
- `a_block_that_rots_on_one_replica_of_a_filling_clone_is_not_lent_as_lost`
- The random runs damage one member of a filling clone, and then restart, move or clone the others (`swarm/last_copies.rs`).

## Cost

While a clone's source is away, a read of a block that is bad on all of the clone's replicas waits, even if that block was written later. The store does not tell repair a damaged block's version.

## Review

By reading: new damage clears what was found before, a job asks again when its want changes, and a fill and a repair never wait for each other. Nothing was found. The random runs, which rot fills, pass.
