# L1146: a short outage of a bucket passed for damage

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A bucket answered 503 for 20 s. A standby then applied a backup that left out a disk, and its promotion deleted that disk. `restore --accept-data-loss` wrote zeros for sound data.

## Cause

A read was given up after 15 s, and the label was then tried for 15 s more. If that came, the object was called unreadable, and never asked for again.

A manifest that can't be read shows no cluster and no missing disk. A standby or a restore chose such a backup in order to fail on it, but its second reading could succeed.

## Fix

An object is unreadable only if it fails again after the label was seen, as with [an absence](../absence-in-a-repository.md).
A standby, a restore by name and a pruning fail as retryable if a manifest that they could not read has become readable.

## What it cost

An object that does fail takes twice as long to be given up: 30 s in a bucket.

## Tests

`a_bucket_that_seems_empty_for_a_time_fails_a_reader_but_never_misleads_it` and `a_backup_that_could_not_be_read_for_a_moment_is_not_taken_unseen`.
