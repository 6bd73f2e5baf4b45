# L281: an expulsion in the first seconds of a wait gave up a last good copy

**Fixed.**

## How it showed

A tester of [L210](L210-an-expulsion-beside-unfound-rot.md)'s fix had two volumes wait for one node, with unfound rot in the survivor's copy of the larger. `status` named only the smaller, and `node expel --revoke` succeeded with no flag. An acknowledged block could then not be read.

## Cause

A survivor reports no wait for the first 5 s of its rereading. The controller took that silence for a volume that does not wait, and found the survivor whole.

## Fix

A revocation looks at the copies themselves. If the node is down, has one of a volume's two voters, and an heir is in reach, it needs the survivor's word that the reading has ended. It waits 3 s for that, and otherwise counts the volume as at risk.

## Tests

`a_voter_is_not_revoked_unasked_before_the_other_has_said_that_it_reads_its_copy` fails without the fix. The tester's case and its control pass.

## Cost

Such a call may take 3 s longer. No format or message has changed.

## What a tester of the fix found

Expulsions that were repeated for 14 s from the heir's start were all refused, and the block was read back. With sound copies, one succeeds about 2 s later with no flag.
