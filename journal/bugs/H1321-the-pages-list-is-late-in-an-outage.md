# H1321: the live page's list of volumes was late in an outage

## Status

Fixed.

## Who found it

The test suite, once, on a machine with a load of about 90.

## How it showed

Two nodes of three were paused. The list took over 4 s to come, so the page showed "the answer is late" in its place.

## Cause

In an outage each call for volumes waits 2.5 s for their targets. A search asked about each of its finds in a call of its own, a refresh left the last one's calls running, and a browser has six connections.

## Fix

A refresh aborts the one that it replaces. If the calls for a search's finds take half a second, they are aborted too, and one search replaces them. No call waits in the browser's cache.

## What it cost

A page that is half a second from its controller repeats its whole search at each poll.

## Tests

`a_search_that_has_found_a_whole_page_outlasts_an_outage` fails without the fix.
