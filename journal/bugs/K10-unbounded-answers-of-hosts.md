# K10: a host's answers wedge a migration, block a rebuild, or cut the controllers off from each other

## How it showed

A socket path of 900 kB made a migration's row too large to change, and one of 3 MiB failed every rebuild. A made-up volume had a rebuild refused. An answer that just fitted a frame closed a connection between controllers once it was wrapped.

The review that made the list found it.

## Cause

A controller took whatever a host sent, and passed on whatever bore a peer's tag.

## Fix

A gateway screens each of a host's messages (`members/screening.rs`). It passes a peer one answer for each call that it has passed on, and nothing else.
An export of an unknown volume no longer stops a rebuild at which no node is absent. The rebuild still counts as incomplete, so that no honest host's export is closed. There is one line for each host, which names it.

All that a host or a stranger can send was gone through:

| To | What | Its bound, and what it is believed about |
| --- | --- | --- |
| Any member | A greeting; a frame | 1 KiB; see [K9](K9-memory-without-bound.md). A host's version raises nobody's. |
| A controller | An answer | Only a host's kinds. Paths of 256 bytes with no control character, complaints of 1,024 characters, 65,536 exports of 32 volumes. About its own exports. |
| | `HostJoins` | 65,536 generations, its own. |
| | `Holds` | 16 KiB each of chain and trust. The chain must be its own. |
| | `Latencies`, `Runs` | Cut short where they are kept, as before. One entry for each host. |
| | Anything else, `Pong` too | Dropped, and logged. |
| A shard | A request | Checked as before, and only under its own grant. Its answer now counts: see [H4](H4-unbounded-connections.md). A marker's id: see [K12](K12-forged-marker-in-a-rebuild.md). |
| | Anything else but `Ping` | Ignored. |
| The API | Headers, connections; a join | See [K7](K7-strangers-on-the-api.md); 4 KiB, as before. A name: see [K11](K11-names-with-one-id.md). |

A member still can't be revoked while the catalog is old. No host's answer makes that necessary now.

## Tests

`a_destinations_answer_cannot…`, `a_host_cannot_keep_the_catalog…`, `a_volume_that_a_host_makes_up…`, `a_host_cannot_cut_the_controllers…`, and `a_host_gets_one_bounded_answer_to_a_peer…` in `control`.

## Cost

A rebuild with every node present no longer stops for an exported volume that they have all lost. It reports that as missing. A hostile host can so have a rebuild called incomplete, until it is revoked and the rebuild repeated.

## Review

By reading only, of the screen and the tags that a host owes. A second answer, or one to no call, is dropped, and each kind of answer has its bound. Nothing was found.
A second reading checked the table against each of a host's messages and requests, and followed their numbers into the counters and a rebuild. It found no sibling of K10 or K5.
One line is too strong: `Locate` and `Inquire` need no grant, so any host can learn where a volume's replicas are.
