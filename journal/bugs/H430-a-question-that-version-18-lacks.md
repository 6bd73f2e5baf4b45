# H430: a host with devices asked a question that version 18 lacks

## How it showed

A test of [L235](L235-a-dead-guests-write-that-looks-new.md)'s fix found it. In a held migration of version 18, the destination asked its log about the hold. Nodes of 0.1.0 don't know that request. No release had this bug.

## Cause

The questions of [L234](L234-a-device-keeps-a-dead-guests-write.md)'s fix were left out only in those turns in which version 18's own question was due.

## Fix

A hold of version 18 never asks them. That costs nothing.

## Tests

`a_hold_of_version_18_fails_an_ended_guests_write_and_asks_no_log_anything_new`.
