# H400: a read waited for a node that had been expelled

## Status

Fixed. 0.2.0 and 0.3.0 have it.

## How it showed

A tester of expulsions had three nodes, and expelled one with `--accept-data-loss` while it had a block's last good copy. A read of that block got no answer in 60 s. `volume write-off` refused, and `status` named no damage.
With a fourth node, `status` advises the write-off, and the read then gets EIO.

## Cause

By reading: a read waits for every silent member (`blocks/sources.rs`). The expelled one stays a member until a move replaces it, and with no spare node none can begin.

## Fix

A node tells its shards which nodes its roster shuts out. A silent member on one of those counts as a drive that can't read: the read gets EIO, and nothing is given up. That covers a plain revocation too, and needs no change to the volume's state.

A clone still waits for an origin on such nodes. It may not have heard that its source has moved.

## Tests

`a_read_is_answered_though_its_last_good_copy_was_expelled_and_no_node_is_spare`.
