# W46: a removal whose replicas had nowhere to go waited in silence

## How it showed

A tester removed a node whose volume did not fit on the only other node of its rack. The command waited for ever, and `status` was ok.

## Cause

The refusal counts only nodes and racks, and nothing looked at a current replica that can't be placed.

## Fix

The node's problems, which the command prints, and `status` name the volumes that no node can take, and the remedy. The removal is still accepted: volumes are thin and room comes and goes, so no refusal could be exact. It goes on by itself once there is room. The guide now says so.

## Tests

`a_removal_says_so_if_its_replicas_have_nowhere_to_go`.

## Cost

`status` asks up to eight volumes for each node that is being removed.

## Review

A tester reran the first case. The command and `status` name the volume and the remedy.
