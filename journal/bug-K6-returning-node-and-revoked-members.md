# K6: a node that returns believes revoked members, and spreads what they say

## How it showed

A node that was down at a revocation accepted the revoked node before a controller's news had come. One forged `Salvaged` then stopped a volume. With no controller up, it relayed a revoked host's writes to a target that knew better.

## Cause

Shards began to accept while the node was still dialling a controller. Revocations never passed between nodes, and a target did not look at a relay's origin.

## Fix

A shard or an agent that starts passes no message to or from any shard or host until one of two things has happened (`net/src/endpoint/revocations.rs`):

1. A controller that is fit has sent every revocation, and then `Welcomed`.
2. No controller has done so for 2 s. For the last 1.5 s it has taken connections, on which only lists of revocations pass. Every shard sends its list first on each connection.

A peer's list is hearsay, since the peer may be revoked itself. It is never saved or passed on, never names a controller, and counts only while no controller is heard. Where nodes accuse each other, the one with more accusers loses. In a tie both are shut out.
A shard also drops a relayed request whose origin it has shut out.

**Why a revoked member can't win the race.** Nothing that it sends ends the wait or shortens it. `Welcomed` counts only on a connection that we dialled to a controller's address, and the 2 s are counted in our own turns. What it sends meanwhile is dropped, and not kept for later.
So the order of arrival decides nothing. It is believed only if no controller and no node that knows gets a word through in those 2 s, and then only until one does.

**What can't be prevented.** A node that hears only the revoked one can't tell that from an honest peer in an outage of all the rest, in which it must serve. The same holds for a running node that a partition has cut off, up to the moment that the news arrives.
With no controller and a tie, a revoked node can keep a returning one out of its volumes until a controller or a second peer is back.

## Tests

`a_revoked_node_cannot_stop_a_volume…` and `a_target_that_knows_of_a_revocation…` on real processes.
In `net`, with the revoked node always first: `a_revoked_node_that_is_first_is_not_heard…` and `with_no_controller_a_returning_node_takes_its_peers_word…`.

## Cost

A node or an agent that starts waits for a controller's welcome, or 2 s if there is none. `Welcomed` is a new message of version 18.

## Review

Broken in part: **K15**, which is open. A revoked node that is the only one heard in the 2 s can accuse all the others. They are then refused at the greeting, before they can send their lists, so the revoked node is believed until a controller is back.
So "only until one does" and "or a second peer" above are untrue of a peer that comes later. `a_revoked_node_cannot_keep_out_the_peers_that_come_late…` in `net` shows it. A node that is shut out on hearsay should still be heard out on its list.

By reading: a running node that has missed a revocation and hears no controller can be treated the same way. And a revoked *controller* that still has its address can end the wait with `Welcomed`. No other way was found to shorten the wait.
Shutting out by id also caused [K16](bug-K11-names-with-one-id.md).
