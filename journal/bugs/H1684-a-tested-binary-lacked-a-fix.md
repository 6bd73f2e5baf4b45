# H1684: a binary that was tested lacked the fix of H967

## Status

No bug of the product, as far as is known.

## Who found it

An independent tester.

## How it showed

The case of [H967](H967-an-interrupted-format-spoils-a-claim.md) failed in five runs of five on a binary that stood for 9009fe2f. Its machine code lacked a comparison that the source has.

## Cause

That binary was copied while a developer had built it with fixes taken out, to see their tests fail.

## Fix

None is needed.

## Tests

`killed_plug_in_spoils_claim` passed in one run on a debug build of the later source.
