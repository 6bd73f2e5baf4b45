# W353: a controller's backup from 0.2.0 passes for an upgrade

Open. A tester of the fixes found it.

## How it shows

A controller is restored from a backup made under 0.2.0, beside one stale node. Its old catalog answers, as in [W5](W5-old-catalog-closes-disks.md).

## Cause

`Guard::may_be_restored` takes a mark in 0.2.0's form for an upgrade, but every such backup has one.

## What was tried

Without `is_upgrade`, the tester's case and the test pass. But an upgrade with most nodes down then holds calls, and two tests waited in vain for an answer:
`no_deletion_is_confirmed_of_what_an_incomplete_rebuild_may_have_left_out` and `an_earlier_history_serves_nobody…`. So that was undone.
Still to try: the same, with `baton catalog trust` as a step of such an upgrade, and of those tests.

## Tests

`an_old_catalog_from_a_release_that_kept_no_bookmark_answers_no_call`, expected to fail.
