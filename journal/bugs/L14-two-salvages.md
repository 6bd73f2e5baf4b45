# L14: two salvages at once both succeeded

## How it showed

Two calls named one node each, and both got 200. If those nodes could not reach each other, the VM was attached to the lower history. Its writes were set aside when they met.

The review that made the list found it.

## Cause

The call that lost the race in the catalog started again, found its copy set aside by the winner, and took itself for an order to go back to it.
And a call was answered from whichever target it found, even one of an earlier history.

## Fix

- A salvage fixes the volume's revision when it begins. If another salvage changes that, it gets 409.
- The order is recorded in the volume's row (`Salvaging`) before it is sent. No other node is ordered while that one may still be obeyed. A repeat sends the same count again.
- A call succeeds only with a target of its own history, and only if no later one has been ordered.
- The reconciler completes a salvage whose call did not, so that the other nodes hear of it.

If the ordered node is out of touch, a second salvage is allowed, and wins. Its plan names that node as silent.

## Tests

`of_two_salvages_at_once_one_is_refused…`, `a_salvage_whose_controller_died_is_recorded_all_the_same`, and `a_discard_or_a_salvage_that_was_asked_for…`.

## Cost

A salvage from another node may be refused for up to 4 s after one that failed. One more field in the volume's row, and one more commit for each salvage.

## Review

A reviewer read the races between two calls, a repeat and the reconciler, and ran random salvages with rivals, crashes and lost catalogs for 150 s. No write was lost.
One claim was untrue: the second plan did not name the first's node as silent if the volume was not placed there. That is mended, and `a_second_salvages_plan_names_the_silent_node…` failed before.
