# H285: a base kept room for a gap that no clone needed

## How it showed

Seeds 806 and 1971 ended with a node that "keeps bytes for no copy", once [L210](L210-an-expulsion-beside-unfound-rot.md)'s reads had shifted their draws.

## Cause

A base gave up its reserved room when its clones' needs changed, but not when the last gap that they needed was filled while another stayed.
At version 20 the next round of the bases mended that. By reading, it lasted at version 19.

## Fix

A base also looks again whenever one of its gaps is filled.

## Tests

`a_base_keeps_no_room_once_the_last_gap_that_a_clone_needs_is_filled` fails without the fix. Both seeds pass.

## Cost

One comparison of bitmaps for each extent that a base fills.

## What a tester of the fix found

It was only read, and nothing was found.
