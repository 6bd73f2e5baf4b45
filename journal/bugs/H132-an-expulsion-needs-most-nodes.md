# H132: `node expel --revoke` ended no wait while half of the nodes were down

A tester of the core found it in 0.2.0.

## How it showed

Two of four nodes were down, and a volume waited for the vote of one of them. `node expel --revoke` revoked that node, and exited with 7. The volume waited on, though its survivor and the heir were up (D9).

## Cause

A vote passed on only once a majority of the nodes had saved the revocation. The fear was that a lost catalog would forget it. The node could then return, and [clear an old disk that has forgotten the change](../demotion.md).

## Options

| Option | Verdict |
| --- | --- |
| Pass the vote on at once | It ends the wait at the risk of a write. |
| Refuse before revoking | The node could then still return, but the wait is the same. |
| **Have the volume's other two nodes save it** | Chosen. |

## Fix

The vote also passes on once the survivor's node has flushed the revocation, and so has each of the volume's nodes that the survivor reaches. The heir's is among those.

That is enough, since [a rebuild](../roster.md) needs every node that it doesn't expel, and takes in each one's roster, confirmed or not. It forgets this one only if both nodes are expelled or have gone back in time.
Those are the volume's only two voters, so no rule could then save its writes. In a cluster of three nodes, they were already the whole majority.

The revocation itself still gets 503 until a majority has it. `node expel` then exits with 0, and a warning, if no volume waits any more.

## Tests

`demotions::an_expulsion_ends_the_wait_though_half_of_the_nodes_are_down`. It goes on to lose the catalog, and finds the node still revoked after the rebuild.

## Cost

No format changes. The command first spends its usual time on repeats, though the volumes go on within a second or two.

## What a tester of the fix found

Its case passes. Nothing more was tried.
