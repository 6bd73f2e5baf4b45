# W461: small nodes fill first

## Status

Fixed. It lost no data.

## How it showed

Each rack had a node of 200 MiB and one of 2 GiB. Guests slowly filled 22 new volumes, soon after a node's restart, and got ENOSPC with the cluster 26% full.

## Cause

Placement counted replicas for each shard, whatever its capacity, so a small node got as many as a large one. Balancing waited for the hold-down, which any fault begins anew. Relief began only at 90%, two points before ENOSPC.
Balancing also never moves a replica whose taker would end fuller than its giver, so a small node with one growing volume got no help even in a calm cluster.

## Fix

- A shard's cost is its replicas for each byte of its capacity.
- Companions come from the anchor's neighbours, so a large anchor among small neighbours still overfilled them. Up to sixteen anchors are then tried. To take companions from the whole cluster would have ended the bound on a shard's peers.
- A node that is over 60% full gives replicas at once to one that would then still have twice its share free. The fuller of the two always ends emptier than the giver was, so nothing moves back.

A first form had no floor of 60%, and so began just above half. That is earlier than is needed, and made a cluster whose small node was half full move data in its hold-down.

With nodes of two sizes, ten to one, the fullest small node of four layouts gets 1.1 times its share in three. Where the older half of each rack is small it got 1.97 times, while other anchors were tried only for a neighbour twice as costly. They are now tried from 1.25 times.

## Tests

`shards_get_replicas_in_proportion_to_their_capacities` and `a_filling_node_is_relieved_long_before_it_is_full_though_the_cluster_is_never_calm` fail without the fix.

## Cost

A large node gets more volumes, and so more requests, until its load counts against it. Where all of one rack of three is small, no placement helps. No format has changed.

## What a tester found

Its case passes: the small nodes did not fill first. Nothing further was tried.
