# H132: `node expel --revoke` ends no wait while half of the nodes are down

This bug is open. A tester of the core found it in 0.2.0.

## How it showed

Two of four nodes were down, and a volume waited for the vote of one of them. `node expel --revoke` revoked that node, and exited with 7. The volume waited on, though its survivor and the heir were up (D9).

## Cause

A vote passes on only once a majority of the nodes has saved the revocation. Until then a lost catalog could forget it. The node could then return, and [clear an old disk that has forgotten the change](../demotion.md).

## Options

| Option | Verdict |
| --- | --- |
| Pass the vote on at once | It ends the wait at the risk of a write. |
| Refuse before revoking | Not built. The node could then still return, but the wait is the same. |
| Have only the volume's other two nodes save it | Not tried. A rebuild of the catalog would have to honour a roster that no majority has. |

No write is lost. The volume should go on once enough of the other nodes are back, or are revoked too.

## Tests

`demotions::an_expulsion_ends_the_wait_though_half_of_the_nodes_are_down` is expected to fail.
