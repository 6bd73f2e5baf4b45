# H400: a read waits for a node that has been expelled

**Open.** 0.2.0 has it too.

## How it showed

A tester of expulsions had three nodes, and expelled one with `--accept-data-loss` while it had a block's last good copy. A read of that block got no answer in 60 s. `volume write-off` refused, and `status` named no damage.
With a fourth node, `status` advises the write-off, and the read then gets EIO.

## Cause

By reading: a read waits for every silent member (`blocks/sources.rs`). The expelled one stays a member until a move replaces it, and with no spare node none can begin.

## Fix

None was built. The volume's state would have to say that the member is expelled, and not just demoted.

## Tests

`a_read_is_answered_though_its_last_good_copy_was_expelled_and_no_node_is_spare`, which is expected to fail.
