# W31: `node drive drain` exited 0 though the drive still held its data

## How it showed

The node died during a drain, and the controller restarted. With the node's death alone, the command said that the drain had ended. A tester found it.

## Cause

For a silent node, the list of drives was its last report, or empty. The command took a drive that was not listed for drained.

## Fix

That call is answered only by the node, and otherwise gets 503. The command succeeds only on `drained`. `GET /v1/nodes/NAME` still has the last report, beside `up`, and `node drive list` shows that for a node that is down.

## Tests

`a_drives_drain_does_not_succeed_because…`.

## Cost

The command gives up, with exit code 7, if the node is away for longer than `--retry-for`.

## Review

A tester reran the node's death during a drain, with and without a restart of the controller. The command no longer exits with 0.
