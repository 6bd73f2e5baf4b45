# L13: a follower that missed 16 elections dropped a write that it had acknowledged

## How it showed

A follower went down with an acknowledged write that it had not applied. After 20 elections and the loss of the target's disk it had the only copy, and dropped it.

The review that made the list found it.

## Cause

A snapshot remembered 16 epochs, so the follower could not tell that its entry had been committed.

## Fix

The state keeps every epoch, until a new record, `ForgetEpochs`, drops those that had ended before an entry. The target logs it only when every member is current, and so has no gap, and has applied that entry.
It keeps 16 at least. A state must fit in a frame, so it also forgets beyond 32,768. That is over four hours of two elections a second with a member away and never replaced.

## Tests

`a_follower_keeps_what_it_has_acknowledged_however_many_elections_it_misses`, and `old_epochs_are_forgotten_once_no_member_needs_them`.

## Cost

16 bytes of memory for each election while a member is away, and one more entry for each 16 elections.

## Review

By reading: epochs are forgotten only when every member is current, and never the one of the least applied entry. A follower whose disk goes back further drops only entries that all had applied. Nothing was found.
