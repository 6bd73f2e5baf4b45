# H972: resume fails after an outage

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

An agent was down for 17 s under a libvirt guest, which paused. Once the agent was back, `host resume` failed for a while, and `status` blamed room.

## Cause

QEMU dials again after ever longer pauses, and the command makes only three quick tries (`baton/src/resumption.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Keep trying for as long as QEMU may take, and name the real cause.

## Test

The case [`resume_fails_after_an_outage`](../../crates/baton/tests/cases/resume_fails_after_an_outage.sh) is expected to fail.
