# L325: a rebuild of the catalog expelled a last good copy with no flag

**Fixed.** 0.2.0 has it too.

## How it showed

A tester of the operator's tools had a volume with two voters, and unfound rot on one. The other went down, and the catalog was lost.
`catalog rebuild --expel` succeeded before the survivor had reread its copy. An acknowledged block could then not be read, though the expelled node came back intact (D9).

## Cause

The rebuild lacked the check that [L281](L281-an-expulsion-in-the-quiet-seconds.md) gave to revocations. Nor could it hear the survivor, since no report counted while the catalog was lost.

## Fix

Both now ask `Survivors::may_hide_rot`. While the catalog is old, a report that names an awaited voter counts without its node's admission, and goes to the other controllers.
So a rebuild needs no flag once the survivor has found its copy whole.

## Tests

`a_rebuild_expels_no_voter_unasked_before_the_other_has_read_its_copy` fails without the fix.

## Cost

Without `--accept-data-loss`, such a rebuild is refused until the rereading ends, and may take 3 s longer. No format has changed.

## What a tester of the fix found

The finder's script passed. With three controllers and a sound survivor, the expulsion needed no flag.
