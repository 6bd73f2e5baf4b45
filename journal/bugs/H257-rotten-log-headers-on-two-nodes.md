# H257: a rotten log header on each of two nodes, just before both restart, takes a salvage

This bug is open.

## How it showed

A tester of the store found it. Both nodes waited for a write-off. After those, all volumes of the two shards had no majority, though the third copy was whole. A salvage brought back every block.

## Cause

Replay can't pass a frame whose header is damaged. So each shard may have forgotten acknowledged writes and votes, of any of its volumes.
With two such replicas, nothing shows that the third has every acknowledged write.

## Options

A second copy of each header, or a code that corrects it, would let replay go on. Either changes the log's format, and neither was tried.

## Tests

`a_volume_outlasts_a_rotten_log_header_on_each_of_two_nodes_that_then_restart`.
Once in CI the bug did not show. The likely cause is that a write shared its frame, so that the rot hit data and no header. The test now demands six rounds.
