# H55: a trim that the followers refused blocked its volume's log

## How it showed

Full nodes had clones that they could not fill. After about 5,000 trims of parts of MiBs, one got no answer. That volume then took no trim at all, and its migration got 503, with every node up.
A tester of [H28](H28-trims-outgrow-the-leap.md)'s second fix found it. That fix had caused it.

## Cause

The fix had a node refuse such trims once its index was about to outgrow its room. A target asked only its own store. If that had room and both followers had none, the trim was logged and never committed, nor was anything after it.

## Fix

The refusal is undone. The old bug needs about a million trims, and this one 5,000.

To refuse only at the target would have left H28 open for followers, and still given ENOSPC long before there was need. A whole fix has followers take whatever is logged, and tell the target in time to refuse more. That changes the protocol, and was not tried.

## Test

`full_nodes_take_thousands_of_partial_trims_of_clones_that_they_cannot_fill`, which fails without the fix. So did the tester's script, which passes with it.

## Cost

H28's hang is back.

## Review

A tester reran the first case on three equal nodes: all 24,000 trims and the migration passed. Its form with one larger node could not be staged, since a clone got 507. Eight clones on full nodes then took 2.7 million scattered trims while each node was killed twice, and none failed or waited over a second. The blocks that were read back were right, but some of those reads waited 10 to 30 s (T32).
