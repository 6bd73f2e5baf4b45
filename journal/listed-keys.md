# Admit only listed keys while a revoked controller has the authority's key

## Status

Current. It ends [K41](bugs/K41-a-revoked-controller-returns-under-another-name.md) and [K42](bugs/K42-a-revoked-controller-plants-an-authority.md).

## Problem

A revoked controller can certify any name until the authority is replaced. But a member that wrongly refuses a sound peer stops volumes, and a list of keys is stale in each member that was away.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| When does the list bind? | Always | `baton cert issue`, a restored controller and each long absence would all need an operator's word. It would bar nobody more: whoever has `ca.key` from a controller or its backup has that controller's listed key too, until it is revoked |
| | From a controller's revocation until its authority is retired | **Chosen.** The roster showed that span already, since such a controller keeps its keys there |
| From which version? | Any, in each upgraded member | Built first. It shut out sound members in [an upgrade](bugs/T1640-an-upgrade-shuts-out-a-member.md) and in [a rollback](bugs/T1641-a-host-refuses-nodes-after-a-rollback.md) |
| | Once 22 is finalised | **Chosen.** No rollback is left, and finalising is a step that can be refused |
| What carries the keys? | The shut-outs | A list that shrinks again does not follow the one that is held, so a member on 0.4.0 would hear of no later revocation |
| | A new message | It would wait for version 22 |
| | The whole roster, which nodes hold anyway | **Chosen.** Hosts get it during that span, and 0.4.0 takes the message |
| How does a stale member catch up with no controller? | Peers show the roster on each connection | About 40 KB each, as [the roster's entry](roster.md) estimated |
| | An unlisted peer may show one | An intruder's messages would be parsed, and it needs a new stage of a connection |
| | It asks listed nodes when it refuses someone | **Chosen.** Nodes are trusted until revoked. Their word is never saved, and ends with a controller's |

These were weighed by reading, and no other was built.

## Decision

`net/endpoint/allowlist.rs` has the rules.

- A node's word bars no gateway, as with the shut-outs. It can add one only while the member has none.
- A controller keeps the list beside its credentials, so an empty catalog opens nothing. Nodes show it their rosters, so an old catalog bars no node that a rebuild needs, [unless it lists none of them](bugs/T1643-a-restored-controller-refuses-all-nodes.md).
- New credentials on a member are the operator's word. It then takes any controller at a configured address, until one has briefed it.
- An endpoint that can't tell the version binds: that of an emptied controller, and that of a node which waits for a write-off.
- The span ends only once no member still accepts the old authority beside the new.

A member that was away, reaches no controller, and finds all the nodes that it knows down, refuses those that joined meanwhile until one of those returns.

## What went wrong

- A node's uplink has the name of its first shard. Had it asked the peers itself, it would have taken over that shard's connections.
- A controller that was revoked in advance had no key in the roster, and so seemed harmless. It now counts as holding the newest authority.
- It does not end [H303](bugs/H303-a-machine-starts-long-after-its-join.md), whose machine has a listed key, nor [H1140](bugs/H1140-a-forced-replacement-shuts-out-a-full-machine.md), whose member lacks the new authority.
