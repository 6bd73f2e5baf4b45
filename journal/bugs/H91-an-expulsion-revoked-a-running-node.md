# H91: an expulsion revoked a running node

## How it showed

`a_survivor_that_waits_for_a_drive_is_not_revoked_by_an_expulsion` failed in 6 of 13 runs. In one of them, `baton node expel` revoked a node that was running.

## Cause

The command had two meanings, and chose between them by whether the node had a connection to the controller at that instant.
A node has none for a moment after a write-off, during a restart, or behind a broken link. The first fix of this had only added one more kind of connection to look at.

## Options

| Option | Verdict |
| --- | --- |
| Wait some seconds for the node to reconnect | A start may take minutes, so a clock would still decide what can't be undone. |
| Leave revocations to `baton cert revoke` | That is for hostile nodes, and does not ask whether the node has a last copy. |
| **The operator says which is meant** | Chosen. |

## Fix

The command revokes only with `--revoke`. What the controller sees of the node can refuse either form, and never turns one into the other.

## Tests

That test, and `a_node_that_stays_away_holds_up_no_reboot…`, call the plain command while the node has no connection. Without the fix it exits with 0, and the node is revoked.

The test's other failures were [its own](../replaced-tests.md#expulsions).

## Cost

One more word for a node that is gone for good. `baton status` and the refusal both name it.
