# K37: a read token could be an admin token too

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

`control check` passed a config with one token under both `admin_tokens` and `read_tokens`. Its reader could change anything (X3).

## Cause

Nothing compared the two lists.

## Fix

Such a config is refused, with the holder's name.

## Tests

`access::a_slip_in_a_tokens_line_is_refused_without_showing_the_token`.

## Cost

A controller with such a config no longer starts.
