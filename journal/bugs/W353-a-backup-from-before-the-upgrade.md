# W353: a controller's backup from 0.2.0 passed for an upgrade

## How it showed

A tester of the fixes found it. A controller was restored from a backup made under 0.2.0, beside one stale node. Its old catalog answered, as in [W5](W5-old-catalog-closes-disks.md).

## Cause

`Guard::may_be_restored` took a mark in 0.2.0's form for an upgrade, but every such backup has one.

## Fix

That exception is gone. The two cases have the same files, so the first start after an upgrade counts as a reboot.

## Tests

`an_old_catalog_from_a_release_that_kept_no_bookmark_answers_no_call`. Two tests upgrade while most nodes are down, and [now trust the catalog](../replaced-tests.md) as a step of that.

## Cost

A controller that is upgraded from 0.2.0 or earlier while half of the nodes or more are down holds calls and repairs. That ends when they return, or with `baton catalog trust`. It doesn't wait if another controller is at work.

## What a tester of the fix found

A restored catalog of 0.2.0 answered 503. Upgrades with one node down worked, on etcd too.
