# K30: a catalog that a rebuild has replaced confirms a change of members

## Status

Open. A fix is known, and has not been tried.

## How it showed

In the simulator, once [K23](K23-a-rebuild-undoes-a-revocation.md)'s fix let it combine an old disk with expulsions. It has not been run on real processes.

A catalog is only cut off, with its controller and n2. A second one is rebuilt, and expels n2. n1's disk then goes back to before that rebuild, and n1 meets the first controller.
n1 and n2 confirm a revocation that the second catalog never gets.

## Cause

n1 has forgotten its promise to the new era. The first controller, n1 and n2 are as they would be had n3 died and n1 merely rebooted.

## The fix to try

Confirm a change only once `plan::roster::is_proven` also holds of the nodes that have saved it, so that a rebooted node makes no bare majority.
A dead node could then not be revoked after a power cut, and no member could join. So the fix needs an operator's word too, as a rebuild has.

It was left out of 0.3.0 for that reason. The check alone would block the repair of an ordinary fault, a power cut that kills one node of three. The word is a new option of revocations and joins, with a way into the roster's confirmation.

## Tests

`a_replaced_catalog_confirms_nothing_by_an_expelled_node_and_an_old_disk`. It passes if a catalog stops once it is replaced.
