# W59: a report of a failed path was answered with a deposed target

## How it showed

The controller reached only the old target, which was cut off from the rest. A `republish` that named the new epoch got 200, with the old target and epoch. It was found by reading, and the author showed it.

## Cause

If no replica knew of the caller's epoch, the report was taken to be false. A call could also be given the result of a search that another had begun with an earlier epoch.

## Fix

An earlier epoch than the caller's is given only on the word of a target that is in touch with a majority. Otherwise the call gets 503.

## Tests

`a_report_of_a_failed_path_is_not_answered_with_an_earlier_epoch_than_it_names`.

## Cost

One more round trip for such a report. Any other is still answered by one replica, as a hint.

## Review

A tester read the change, and found nothing. It was not run.

A tester left the controller with only a deposed target four times, and sent 56 reports, seven at once, with mixed epochs. All 32 that named the new epoch got 503, and none got an earlier epoch than it named.
