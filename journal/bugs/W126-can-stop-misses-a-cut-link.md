# W126: `can-stop` said yes beside a cut link

A tester of the operator's tools found it in 0.2.0.

## How it showed

The link between a volume's two followers was cut. Health was ok, and `node can-stop` let the target's node stop. The volume then stopped (D8, O10).

## Cause

Both went by the target's view, in which each follower was current. A drain noticed only after it had moved the target.

## Fix

Each shard already reported the peers that it misses, and now does so from the first report on. A volume can spare a node only if one of the voters that stay is in touch with a majority of them.
`can-stop` and the drains of nodes and racks share that rule, and name the cut. `status` warns of any two nodes that both report, and have missed each other for 5 s.

Version 18's reports have no such list: see [W150](W150-a-cut-link-in-version-18.md).

## Tests

`racks::a_cut_between_two_followers_is_reported_and_their_target_may_not_stop`, and `a_cut_link_holds_up_the_drain_of_the_node_that_is_at_neither_end` in `plan`.

## Cost

A refusal takes 1.5 s in place of 1 s, so that a report can show a link mended. No format changes.

## What a tester of the fix found

Two-way and one-way cuts are refused. A host's cut, or a link that drops large packets, is not (W215).
