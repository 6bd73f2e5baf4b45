# H320: a test waited for a full node to get the log

**Fixed.** The test was wrong.

## How it showed

CI: `a_clone_that_does_not_fit_is_read_after_each_of_its_nodes_has_been_away` waited a minute for a restarted node to have the volume's last entry. It did so again once in about 170 runs.

## Cause

The clone's three fills race with the volume that fills the nodes, so the nodes end up to 14 MiB apart. In the run that repeated it, the first was 94.04% full, and `status` said that the clone could get no third copy.
From 94%, a follower that the others can do without is spared the log, so that it keeps room for writes that need it. The test waited for an entry that is withheld on purpose.

With the first node made 6 or 10 MiB smaller at its restart, 29 runs of 32 failed in this way.

## Fix

The wait passes over one node, if that is 94% full. The faults, and the demand that the clone reads right after them, are the same.

## Tests

That test. With the first node made 3, 6 or 10 MiB smaller, it passed 60 runs of 60.

## Cost

None.
