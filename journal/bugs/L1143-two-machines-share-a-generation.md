# L1143: two machines share a generation

## Status

Open.

## Who found it

An independent tester.

## How it showed

A host's name was given to another machine while its VM was attached. The new machine wrote under the same generation, and the old one's guest merely hung. The name was then given back. The old guest's next write was acknowledged, and overwrote the other machine's. `status` was ok throughout.

## Cause

A change of a host's key gives its attachments no new generation (`promote`, in `control/src/members/registrar.rs`). Only the session is fenced, by the certificate's serial, and the old agent opens a new one with its new serial.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

End the first machine's exports once another has opened them. Or refuse `join --again` from another machine while the host has attachments.

## Test

The case [`two_machines_share_a_generation`](../../crates/baton/tests/cases/two_machines_share_a_generation.sh) is expected to fail.
