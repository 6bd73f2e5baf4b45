# H62: with the packaged etcd, a controller could not join again

## How it showed

A tester followed the guide for a lost machine, and for lost credentials. On a blank machine `join` exited with 0, and its etcd panicked at each start, so that two members were left. At another address, or without its credentials for etcd, the join failed.

## Cause

`join` took the earlier machine's member of etcd for an earlier try of its own, or tried to add a fourth. It made credentials for etcd only with a new config.

## Fix

A machine with no data of etcd's first removes the member that has its name, unless that [still runs](H66-a-join-removes-a-running-member.md). Credentials for etcd are made if they are missing.

## Tests

Three in `deployment.rs`, which use `join_a_controller_again`, failed without the fix.

## Cost

The old machine's member of etcd must be stopped, and is removed at the join.

## Review

A tester reran the three cases, which pass. But if the controller that is replaced runs and is the inviter, the join removes the only member of etcd that it knows, and fails. A controller that has its name back is left with a removed member, and a member that never started keeps out a machine at another address (H66).
