# K30: a catalog that a rebuild has replaced confirms a change of members

## Status

Open. The proposed fix was tried in the simulator's model. It does not end the bug, and it would block an ordinary repair.

## How it showed

In the simulator, once [K23](K23-a-rebuild-undoes-a-revocation.md)'s fix let it combine an old disk with expulsions. It has not been run on real processes.

A catalog is only cut off, with its controller and n2. A second one is rebuilt, and expels n2. n1's disk then goes back to before that rebuild, and n1 meets the first controller.
n1 and n2 confirm a revocation that the second catalog never gets.

## Cause

n1 has forgotten its promise to the new era. The first controller, n1 and n2 are as they would be had n3 died and n1 merely rebooted.

## What was tried

A change counted as confirmed only once `plan::roster::is_proven` also held of the nodes that had saved it, so that a rebooted node made no bare majority. Each row is 50,000 seeds of `Faults::All`.

| `is_proven` is demanded of | Seeds that lose a change |
| --- | --- |
| Nothing, as today | 11 |
| The roster's nodes | 6 |
| Those, and the nodes of before, unless most of them are expelled | 3: seeds 6270, 8340 and 10515 |
| Those, and all the nodes of before | 4 |

In each that is left, the old catalog confirms a join first, and a rebuild that expels a node is confirmed afterwards without it. Those were not traced further.

Nothing was built into the product, for two more reasons.

- The old controller can't tell this from a cluster of three in which one node has died and another has rebooted. Any rule that stops it also stops the revocation or the replacement of that dead node, until an operator gives a word. That is an ordinary fault, whose repair needs no word today.
- A controller that has once been proven makes each returning node sure at once. It would have to be proven anew at each return. A rebuild that expels the dead node would then need `--accept-data-loss` in that same ordinary fault.

## Tests

`a_replaced_catalog_confirms_nothing_by_an_expelled_node_and_an_old_disk`. It passes if a catalog stops once it is replaced.
