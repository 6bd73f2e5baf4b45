# Who runs backups, and who has the bucket's keys

**Status:** current.

## Problem

Backups must be made, spread out and expired with nobody there. Whoever makes one needs the bucket's keys and the repository's, which open or destroy every VM's backups.

## Options

None was measured: the choice is about trust.

| Who moves the data | The keys are in | |
| --- | --- | --- |
| A controller | The catalog or its config | It has no data path, and would limit a fleet to three machines' links. A call's body goes to the audit log, and the catalog to etcd's backups |
| Each VM's own agent | Every hypervisor | One escaped guest gets all backups. Compression would share a process with the guests' I/O |
| **Workers on a few hosts** | Those workers' own files | One more unit to run, with an admin token |

## Decision

The catalog has the schedules, and a job for each VM with its last success and a claim ([`job.rs`](../crates/control/src/backups/job.rs)). Workers ask what is due. A schedule names its repository only to be matched with
a worker's own, so no call can send data elsewhere. A claim only saves work: two backups of one VM at once are safe, and one fails.
A hash of the VM's name picks its moment in the period, so spreading needs no state.

A standby's record is in its own cluster's catalog, and changes by compare-and-swap ([`standby.rs`](../crates/baton/src/backups/standby.rs)).

## What went wrong

- The first design kept a standby's state in the names of its snapshots. A follower that woke after a promotion could then leave a snapshot, to which a repeated promotion would revert volumes in use.
- An update can't just be repeated towards a newer backup. A block that only the abandoned one wrote is in neither map, and would stay. So a half-done update is reverted first.
- The snapshot that a schedule keeps would hold a deleted VM's volumes for ever. The controller deletes it with the job.

## Left open

A worker's token is an admin's. Each controller reads all jobs in each survey, which has not been timed on a large fleet.
