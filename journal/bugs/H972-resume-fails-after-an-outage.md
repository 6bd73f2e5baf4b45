# H972: resume fails after an outage

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

An agent was down for 17 s under a libvirt guest, which paused. Once the agent was back, `host resume` failed for a while, and `status` blamed room.

## Cause

QEMU dials again after ever longer pauses, and the command makes only three quick tries (`baton/src/resumption.rs`).

## Fix

`host resume` keeps trying for 17 s, which is more than QEMU's longest pause. If QEMU says that a disk lacks room, it still stops after three tries. `status` names both causes.

## What it cost

A guest whose disks still fail for another reason is reported after about 18 s, and not 4.

## Tests

The case [`resume_fails_after_an_outage`](../../crates/baton/tests/cases/resume_fails_after_an_outage.sh).
