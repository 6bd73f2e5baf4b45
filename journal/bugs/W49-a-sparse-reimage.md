# W49: Cinder could leave old data in a volume that it reimaged from a snapshot

## How it showed

A tester found it by reading Cinder 29, and the author confirmed it there. It was not run, since it needs Glance and a device.

## Cause

The driver reported `sparse_copy_volume`, which makes Cinder skip zeros in every copy. One of those copies goes onto a used volume.

## Fix

It no longer reports that.

## Tests

`test_cinder_is_not_told_that_it_may_skip_zeros`, which checks only what Cinder is told.

## Cost

A volume that Cinder migrates to Baton from another backend is thick.

## Review

A tester read Cinder 29. Its one use of `sparse_copy_volume` is that copy, and the other reimage turns sparse writing off by itself. The test passes. No reimage was run, since that needs Glance and a device.
