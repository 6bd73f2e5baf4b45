# W351: a `catalog trust` that had failed took effect later

## How it showed

A tester of the fixes noticed it. With no node up, the command exited with 7. Once one node started, the catalog was in use.

## Cause

The call set a flag for good, and then waited.

## Fix

The word counts only while a call that gave it lasts.

## Tests

`an_operators_word_that_was_refused_has_no_later_effect`.

## Cost

None.
