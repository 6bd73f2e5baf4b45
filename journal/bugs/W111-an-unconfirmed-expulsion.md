# W111: a rebuild could undo a confirmed change of members

## Status

Fixed. It was seen only in the simulator, which runs the roster's real rules: in 5 of the first 100,000 seeds of `membership::run`.

## Problem

A rebuild needs the nodes of the newest roster that it is shown, and that roster may never have been confirmed.

1. The nodes are A, B and C. A roster that expels B reaches only C.
2. The next roster also takes in a join. A and B confirm it, with the newcomer.
3. A's disk goes back in time, and the catalog is lost.
4. The rebuild is shown C's roster, so it needs only A and C. Neither has the second change.

Seed 99267 showed a second way. A node had saved the change, and then a roster of another incarnation over it. It still counted towards the majority that keeps an incarnation.

## Options

| Rule | Outcome |
| --- | --- |
| A roster is also confirmed by the nodes of each unconfirmed one before it | By itself, 2 of 100,000 seeds still failed |
| That, and the two rules below | None of 2,000,000 failed |
| Propose no change until the last is confirmed | Not tried: a change that can never be confirmed must give way to the revocation of the lost nodes |
| A rebuild also needs the nodes that the newest roster expels | Not tried: such a node can't connect, so the operator would expel it, and lose the change all the same |

## Decision

- A roster carries the sets of nodes of all the unconfirmed ones before it, and needs a majority of each.
- A rebuild's own roster is saved by every node, since it may not know of every roster that it replaces. They are all there anyway.
- A node that has since saved another incarnation's roster is no part of a rebuild's majority. If that leaves too few, the rebuild begins an incarnation, and says so.

## What went wrong

The test runs 5,000 seeds of this simulation, and the first failure was at 19,957. The fix changes what each seed does, so the three rules have unit tests in place of those seeds.
