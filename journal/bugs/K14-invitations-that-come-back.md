# K14: a withdrawn or expired invitation is good again, and yields the authority's key

## How it showed

A late copy of an invitation's commit brought it back after its withdrawal. A token that had been refused as expired was taken once the controller's clock was set back.

The review that made the list found it.

## Cause

A withdrawal deleted the row, which is just what the late copy expected to find. An expiry was only ever a comparison with the calendar.

## Fix

A withdrawal overwrites the row. So does an expiry: when a join is refused for it, or else within 10 s. An invitation also ends once a controller has known it for its whole life on a clock that can't be set back.
One that was made over 5 minutes after a controller's present time is refused.

## Tests

In `control`: `a_withdrawn_invitation_is_not_brought_back…`, `an_invitation_that_has_expired_stays_so…` and `a_clock_that_is_set_back_does_not_lengthen…`.

## Cost

The row has a new field, in version 18. A controller whose clock is fast ends open invitations for good. If every controller is down from before an expiry and returns with its clock set back into the token's life, the token lasts at most one life more.

## Review

By reading only. A late copy of any commit finds the row changed, a rebuild drops all invitations, and `expires_s - made_s` is not reached for a row that has ended. Nothing was found.
