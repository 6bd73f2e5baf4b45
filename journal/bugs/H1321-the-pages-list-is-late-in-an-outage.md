# H1321: the live page's list of volumes was late in an outage

## Status

Open, and not traced.

## Who found it

The test suite, once, on a machine with a load of about 90. Ten later runs passed.

## How it showed

Two nodes of three were paused. The list took over 4 s to come, so the page showed "the answer is late" in its place.

## Cause

Unknown. Since [W951](W951-the-live-page-is-out-of-date.md) a change of health refreshes every panel at once, and those requests may queue for the browser's six connections.

## Test

`a_search_finds_new_volumes_keeps_the_focus_and_outlasts_an_outage`, which has no mark.
