# K6: a node that returns believes revoked members, and spreads what they say

## How it showed

A node that was down at a revocation accepted the revoked node before a controller's news had come. One forged `Salvaged` then stopped a volume. With no controller up, it relayed a revoked host's writes to a target that knew better.

The review that made the list found it.

## Cause

Shards began to accept while the node was still dialling a controller. Revocations never passed between nodes, and a target did not look at a relay's origin.

## Fix

A shard or an agent that starts passes no message to or from any shard or host until one of two things has happened (`net/src/endpoint/revocations.rs`):

1. A controller that is fit has sent every revocation, and then `Welcomed`.
2. No controller has done so for 2 s. For the last 1.5 s it has taken connections, on which only lists of revocations pass. Every shard sends its list first on each connection.

A peer's list counts only if a controller has signed it, since the peer may be revoked itself: see [K15](K15-accusations-of-a-revoked-node.md).
A shard also drops a relayed request whose origin it has shut out.

**Why a revoked member can't win the race.** Nothing that it sends ends the wait or shortens it. `Welcomed` counts only on a connection that we dialled to a controller's address, and the 2 s are counted in our own turns. What it sends meanwhile is dropped, and not kept for later.
So the order of arrival decides nothing. It is believed only if no controller and no node that knows gets a word through in those 2 s, and then only until one does.

**What can't be prevented.** A node that hears only the revoked one can't tell that from an honest peer in an outage of all the rest, in which it must serve. The same holds for a running node that a partition has cut off, up to the moment that the news arrives.
Nor can a member that has missed a *controller's* revocation tell that one from an honest controller at its address. It has the authority's key, and so can pose as any other, and can end the wait with `Welcomed`.
Only taking its address away stops that, and [the guide](../../docs/ACCESS.md#who-can-do-what) says so.

## Tests

`a_revoked_node_cannot_stop_a_volume…` and `a_target_that_knows_of_a_revocation…` on real processes.
In `net`, with the revoked node always first: `a_revoked_node_that_is_first_is_not_heard…` and `with_no_controller_a_returning_node_takes_its_peers_word…`.

## Cost

A node or an agent that starts waits for a controller's welcome, or 2 s if there is none. `Welcomed` is a new message of version 18.

## Review

Broken in part, as first made: a peer's list was then unsigned, and a revoked node could accuse all the others, whether the listener was starting or running. That was [K15](K15-accusations-of-a-revoked-node.md), which is fixed.
The reviewer also found the edge of a revoked controller, above, and no other way to shorten the wait. Shutting out by id caused [K16](K16-revoking-a-namesake.md).
