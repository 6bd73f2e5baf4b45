# W951: the live page is out of date

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

In a browser, for 30 s after a zone died, Capacity called every rack "repairable". Old errors outlived an outage by as long. With every node dead and the controller restarted, the page showed "None" for unavailable volumes and open migrations. A selected command vanished each second.

## Cause

Some panels were fetched only every 30 s, and a panel with any change was redrawn whole. The status gives what it doesn't know as empty.

## Fix

The page asks for every panel again when the health, the catalog or a node's state changes, and within 4 s of an error. It replaces only the elements that differ. While the catalog is not known to be current, or has not answered, an empty list is shown as "Unknown".

## What it cost

One more call for each panel at each such change.

## Tests

`the_page_keeps_a_selection_through_an_outage_and_says_what_it_does_not_know`, in a browser. How soon a slow panel follows has no test, since that would be a timed one.
