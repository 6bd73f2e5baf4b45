# H172: a test of salvage once waited in vain for a full node's copy

This is open. A developer saw it once, on a busy machine.

## How it showed

`what_a_full_nodes_copy_of_a_reverted_volume_lacks_gets_eio_after_a_salvage` failed with "waited in vain until n1 lacked that write".

## Cause

It is not known. n1 logged nothing after its start, so it may not have been full. The test does not wait for n1 to store the ballast before it reverts, so a slow n1 may still have room for the write.

## Tests

Its mark excuses only that wait of its set-up. We tried waiting until `status` called n1 full, and it never did.
