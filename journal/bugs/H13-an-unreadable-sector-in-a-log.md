# H13: one unreadable sector in a log stops the whole node from starting

## How it showed

With a bad sector under any header since the checkpoint, or just after the log's end, the node exited at each start: "can't open the store". It asked for no write-off.

The review that made the list found it.

## Cause

Replay passed every failed read up, and the node gave up. The simulator hid that, by erasing a damaged drive that would not open.

## Fix

After three tries, a frame that can't be read ends the log, which then counts as cut short. So it does if the frame may only have been torn, since it may as well have been acknowledged.
An unapplied write that can't be read counts as damaged, and a shard with no readable root as lost. In each case the node overwrites nothing, and asks for a write-off. While it waits it reads the log again every 2 s, and starts whole if it then can.

The simulator no longer erases such a drive. A drive that has lost *both* labels still stops the start, with a message, since nothing says whose it is. Only that one the simulated operator erases.

## Tests

The three in `bad_sectors_at_start.rs`, and on real processes `a_node_with_one_unreadable_sector_in_its_log_starts_and_is_repaired`.

## Cost

That shard rejoins its volumes as a new member. If a power cut leaves such a sector on two of a volume's nodes, they wait for an operator.

## Review

A reviewer found no way for one unreadable sector to pass for the log's end: by reading, and by starts with a random unreadable block in 400 seeds of the wider model.
The node's wait and the case of no readable root were checked only by reading.

If the latest root's copies are all unreadable and an older one, which failed writes have left, is not, a start took that one. That is [L28](L28-an-older-root.md).
