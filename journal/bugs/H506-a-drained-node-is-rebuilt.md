# H506: a drained node is rebuilt during long maintenance

## How it showed

A node that was drained and then away for longer than `grace_s` was rebuilt.

## Cause

Only a rack's drain took a window.

## Fix

A node's drain takes one too.

## Tests

`a_node_has_a_window_as_a_rack_does`.
