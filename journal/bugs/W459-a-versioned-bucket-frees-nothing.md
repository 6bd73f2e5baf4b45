# W459: pruning reported space as freed that a bucket kept

## Status

Fixed.

## How it showed

In a bucket with versioning, `prune` said that it had freed 32 MiB and kept 32. The bucket held 64.

## Cause

A deletion there only adds a marker.

## Fix

Such bytes are reported as `noncurrent_bytes`, and not as freed, with the lifecycle rule that frees them. Baton does not delete old versions itself: they may be the operator's guard against a stolen key.

To ask the bucket for its settings would need another permission. So it looks at whether the first object to go has a version, or an empty probe gets one.

## Tests

`pruning_reports_nothing_as_freed_that_a_bucket_keeps_as_old_versions`, on MinIO.

## What a tester found

Its case passes on a versioned bucket. Nothing further was tried.
