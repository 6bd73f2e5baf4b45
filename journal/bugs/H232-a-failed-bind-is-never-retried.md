# H232: an export whose socket can't be made at the first try never gets one

## How it showed

An agent had lost its saved exports, and its sockets' file system was full for 4 s as a controller sent them anew. There was no socket 150 s later. A tester of NBD clients found it.

## Cause

The archive gave up before it had recorded the export, so its rounds never saw it. The controller's audit found the export in the agent, and sent nothing. At a start, one such failure ended the agent, with all of its other exports.

## Fix

In both cases the export is recorded all the same, and its socket is tried again each second.

## Tests

`a_socket_that_cannot_be_made_at_first_is_made_later_and_stops_no_other_export`.

## Cost

An agent may now start while one of its exports has no socket. Its log says so.

## What a tester of the fix found

Its case passes. Nothing more was tried.
