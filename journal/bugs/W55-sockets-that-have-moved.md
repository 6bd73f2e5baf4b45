# W55: the API gave a dead export path after `sockets` was changed

## How it showed

A tester changed a host's `sockets`, and restarted its agent. The attachment kept the old path, where nothing listened.

## Cause

A path was recorded only if the catalog had none.

## Fix

Whenever a host that has joined is told of its exports again, a path that differs is recorded: for attachments, open migrations and snapshots.

## Tests

`the_api_follows_an_agent_whose_sockets_have_moved`.

## Cost

None.

## Review

A tester reran the case, which passes, and read the change.
