# K15: a revoked node could keep out the peers that knew of its revocation

## How it showed

A node had missed a revocation, and no controller was up. The revoked node was the first that it heard, and accused all the others. They were then refused before they could speak, so the revoked node was believed until a controller was back.
Found by a reviewer of [K6](K6-returning-node-and-revoked-members.md)'s fix.

## Cause

Nodes passed on revocations as bare lists, and a listener could only count accusers. No way of counting holds against enough revoked nodes.

## Fix

A controller signs its list of revocations with its own key (`net/src/pki/signed.rs`). Nodes save that, and show it first on each connection. A list counts only if a controller has signed it, so one honest peer is enough, whenever it comes, and a node can accuse nobody.

What a peer has shown is not saved, never shuts out a controller, and is forgotten when an authority is retired. So the thief of a leaked key leaves nothing behind by it.
Handshakes that a member has begun now go before those of others, so that a flood can't keep it from hearing its peers.

## Tests

In `net`: `a_revoked_node_cannot_keep_out_the_peers_that_come_late…`, `one_peer_that_knows_outweighs_any_number_of_revoked_nodes…` and `a_flood_of_handshakes_from_a_nodes_address…`.

## Cost

A new message, and a new field in the directory's file. Once anyone has been revoked, each connection from a shard begins with a certificate and a signature too, about 1 KiB.

## Review

A tester let a node miss a revocation, and return with no controller. It met the revoked node first, and one honest peer 5 s later. It then closed the revoked node's connections and served I/O, also when a replacement of the authority had begun while it was away.
With no revocation those connections stayed. Forged lists and the flood were judged by reading only. The signer is not checked against the revocations, but a controller's thief has the authority's key anyway, until that is replaced. Nothing was found.
