# H177: workers never pruned a full bucket

**Status:** fixed.

## Problem

A tester of repositories had a bucket refuse uploads with 507, or with 403 `QuotaExceeded`. The fix of H124 knew only a folder's errors.

## Decision

Those answers count as a want of room. Since servers have other words for it too, a worker prunes after any failure or refusal of the storage.

**Tests:** `a_bucket_that_is_full_is_told_from_one_that_fails`.

**Cost:** A worker whose storage is down tries one listing before it reports the failure.
