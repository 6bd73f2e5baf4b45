# H47: `baton up` failed once a member had been revoked

## How it showed

A tester revoked a host or a node, and ran `baton up` on that folder again. It waited 60 s, and stopped the cluster.

## Cause

It waited for every member to be ready, and a revoked one never is.

## Fix

When a member is late or has ended, it reads the revocations, and goes on without those. `cluster.json` names the first controller that is not revoked.

## Tests

`a_cluster_comes_up_again_without…`, in `up.rs`.

## Cost

Such a start takes a second longer. It still waits in vain for a member whose name another machine has taken.

## Review

A tester reran the case, which passes, and read the change.
