# T1322: two stalls of just over 10 s that did not repeat

## Status

Open, and not traced.

## Who found it

An independent tester, on a lightly optimised build of 202c5d1e. The machine's load was 50 to 85.

## How it showed

A request waited for 10.7 s in a cluster that mixed that build with 0.4.0, while a host's link was narrow. Another waited for 10.1 s beside an unsteady node.
That run's repeat had 8.4 s, and 0.4.0 had 7.1. No data was wrong.

## Cause

Unknown. It may be the machine's load.

## Test

`no_request_waits_ten_seconds_beside_an_unsteady_follower` is marked as a race, and runs the second of those faults. It has yet to show the stall, and there was no time to look for its trigger. Nothing runs the first.
