# W64: a salvage was answered before its host had saved the news

## How it showed

A tester of W43's fix killed the agent as a salvage returned, and restarted it while the controller was paused. The old replicas acknowledged a write, which was lost.

## Cause

The agent answered at once, and saved within half a second.

## Fix

It answers once the save is durable.

## Tests

`a_host_has_saved_the_news_of_a_salvage_by_the_time_that_it_is_answered`.

## Cost

One flush on the host in each salvage. A host that does not answer in time is still as in W13.

## Review

A tester reran the case, which passes, and read the change.
