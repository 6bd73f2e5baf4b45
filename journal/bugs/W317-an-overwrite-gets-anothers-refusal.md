# W317: an overwrite that has waited 5 s gets another write's ENOSPC

## Status

Open. It loses no data.

## How it showed

LIMITS.md admits it, and it breaks D17.

## Cause

Each refusal costs a new session. So that a deep queue is answered within 10 s, the agent fails every write that has waited 5 s behind a refused one. It can't tell which of those need no room.

## Fix

None was tried. The target would have to refuse a write without ending its session, which changes the protocol.

## Tests

`an_overwrite_that_has_long_waited_behind_a_refused_write_is_tried_again` is expected to fail.
