# H967: an interrupted format spoils a claim

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

The node plug-in was killed while it formatted a new claim, and the pod was replaced on another node. The claim could never be mounted. Also, with the controller down, a waiting pod gets no event.

## Cause

The mark of an unfinished format is known only to that node, and for that generation (`csi/src/node/file_system.rs`). For the event, see `csi/src/attacher/worker.rs`.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Keep the mark with the volume, and report the wait.

## Test

The case [`killed_plug_in_spoils_claim`](../../crates/baton/tests/cases/killed_plug_in_spoils_claim.sh) is expected to fail.
