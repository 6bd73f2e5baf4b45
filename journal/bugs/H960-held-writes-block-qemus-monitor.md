# H960: held writes block QEMU's monitor

## Status

Open. There has been no time to attempt it.

## Who found it

An independent tester.

## How it showed

A guest with `io='native'`, KubeVirt's default, had a full queue of writes as it migrated. The migration hung until a switch by hand. A loop device over `nbdfuse` stood in for an nbd device.

## Cause

Held writes use up the device's tags, so QEMU's main loop waits in `io_submit`. The source's libvirt reports the move only once that QEMU's monitor answers, and only that report lifts the hold.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Show it on a real nbd device first. Then keep QEMU's main loop from blocking, if anything can. Never lift the hold on a guess. Put `io='native'` in the tests.

## Test

The case [`held_writes_block_the_monitor`](../../crates/baton/tests/cases/held_writes_block_the_monitor.sh) is expected to fail.
