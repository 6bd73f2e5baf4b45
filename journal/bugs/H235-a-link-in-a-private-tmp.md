# H235: under the packaged unit, a long `sockets` path gives URIs that no hypervisor can open

## How it showed

A tester of NBD clients suspected it. With /tmp mounted as systemd's `PrivateTmp` does, an agent with a long `sockets` path started with no warning. It was not tried under systemd itself.

## Cause

A folder whose path doesn't suit a socket or a URI is reached by a link in /tmp. The unit gives the agent a /tmp of its own.

## Fix

The agent refuses to start if it needs that link, and its /tmp is the private one of a `baton-host` unit. The message says what path to set. Moving the link would have changed URIs that work today.

## Tests

`an_agent_refuses_a_folder_that_needs_a_link_in_a_private_tmp`.

## Cost

None for a set-up that worked.

## What a tester of the fix found

It was only read.
