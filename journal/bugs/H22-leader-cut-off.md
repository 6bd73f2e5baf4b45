# H22: a leader that reached only etcd stayed the leader

## How it showed

The leader's port 7401 was cut off, and a node died. Its replicas were not rebuilt, though two controllers could have done that.

The review that made the list found it.

## Cause

The office was kept on a commit to etcd alone.

## Fix

A controller claims nothing while it is cut off from a living peer, and has no node in sight. Another takes over when its term has passed.
One that still reaches some nodes stays. Machines then connect to both sides, so it sees all that can reach it.

## Tests

`a_leader_that_reaches_only_etcd_gives_way`.

## Cost

Repairs wait for about 15 s in that case.

## Review

By reading. Nothing was found.
