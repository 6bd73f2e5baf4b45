# L1143: two machines share a generation

## Status

Fixed, unless the first machine has lost its data folder, or the other ran 0.4.0.

## Who found it

An independent tester.

## How it showed

A host's name was given to another machine while its VM was attached. The new machine wrote under the same generation, and the old one's guest merely hung. The name was then given back. The old guest's next write was acknowledged, and overwrote the other machine's. `status` was ok throughout.

## Cause

A change of a host's key gives its attachments no new generation. Only the session is fenced, by the certificate's serial, and the old agent opened a new one with its new serial.

## Fix

Each session's id begins with a mark of its machine, which the agent keeps in its data folder (`core/src/agent/machine.rs`). An agent that starts with a new serial notes the exports that it has restored. If one of their volumes has another machine's session, it does not replace that: the disk is fenced there, through any restart, and the agent's log names the way on. A new attachment has a new path, which the stale guest can't reach.

A new generation at each `join --again` was not chosen, since that would fence the guests of a host that has only lost its credentials. Nor was a refusal of the join, since a controller can't tell the two cases apart.

Two cases are left. The first machine has lost its data folder, while its guest runs on and dials again. Or the other machine ran 0.4.0, whose sessions have no mark.
A machine with an empty folder is just what a new one is, and that must be able to take over. A session with no mark may be the machine's own, from before its upgrade.

## What it cost

A session's id has 40 random bits, where it had 64. No message changes. The agent has one more small file, `machine.*`, which 0.4.0 ignores.

## Tests

The case [`two_machines_share_a_generation`](../../crates/baton/tests/cases/two_machines_share_a_generation.sh), and `a_machine_that_joins_again_writes_only_if_no_other_has_served_its_guest_meanwhile` in the agent's tests.
`a_machine_that_has_lost_its_data_folder_does_not_write_after_another_has_served_its_guest` shows the rest, and is expected to fail.
