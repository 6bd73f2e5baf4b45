# H181: a controller's death between the fence and the switch left no writer

## How it showed

A tester of migrations killed the controller during the deletion of an idle source's last connection, and did not repeat the call. The destination's writes stayed held after the controller's return (C9, D25, B7). L111's fix caused it, and no release had it.

## Cause

A fenced source can't yield, and only the call that fenced it went on to switch.

## Fix

The reconciler goes on from a fence that it finds in any disk's log. It never begins one. If the source has written, it needs libvirt's word, as the call does.

## Tests

`the_reconciler_finishes_a_migration_whose_source_was_fenced_before_it_wrote`.

## Cost

The writes wait until some controller has run for about 4 s. While none runs they stay held (H184).
