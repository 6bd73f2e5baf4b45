# W111: a rebuild can undo a confirmed change of members

## Status

Open. It has been seen only in the simulator, which runs the roster's real rules: in 5 of the first 100,000 seeds of `membership::run`.

## Problem

A rebuild needs the nodes of the newest roster that it is shown, and that roster may never have been confirmed. This order of events is by reading, and no seed was traced:

1. The nodes are A, B and C. A roster that expels B reaches only C.
2. The next roster also takes in a join. A and B confirm it, with the newcomer.
3. A's disk goes back in time, and the catalog is lost.
4. The rebuild is shown C's roster, so it needs only A and C. Neither has the second change.

Seeds 19957, 60422, 79080, 86619, 8801191 and 3000013914 have an old disk. Seed 99267 has none, and expels nodes at its rebuilds, so there is a second way.

## Options

- **A roster must also be confirmed by the nodes of each unconfirmed one before it.** Tried in the simulator alone: 2 of those 100,000 seeds still fail (40363 and 79080). It changes the runs, so that is no exact comparison.
- **Propose no change until the last is confirmed.** That is closest to the design. But a change that can never be confirmed must still give way to the revocation of the lost nodes. Not tried.
- **A rebuild also needs the nodes that the newest roster expels, unless a later roster shows that this was confirmed.** Not tried.

## Decision

None yet.

## What went wrong

The test runs 5,000 seeds of this simulation, and the first failure is at 19,957. A hundred thousand take under a minute, so a fix should be held to millions.
