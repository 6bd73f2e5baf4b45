# K34: a typo in a controller's config logged a token

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

A token's line lost its closing quote. The controller printed that line to its log, and the token went live once the typo was mended.

## Cause

The TOML library's errors quote the line, and a value of the wrong type.

## Fix

An error in any role's config gives the line's number, the column and the setting, and no value.

## Tests

`access::a_slip_in_a_tokens_line_is_refused_without_showing_the_token`.

## Cost

None.

## What a tester of the fix found

Of 14 malformed lines, one still showed the token: with name and token swapped, the error for a weak token printed it as the holder's name. A name that could be a token is now cut short there.
