# K7: a stranger takes all of a controller's memory or descriptors

## How it showed

900 connections with unfinished headers grew a controller by 360 MiB, and silent ones stayed open for ever.

The review that made the list found it.

## Cause

The API had no limit on its connections, their headers or their idle time.

## Fix

Headers may take 16 KiB, and 30 s, which is also how long a connection may be idle. Only HTTP/1 is served.
At most 2,048 connections, or a quarter of the descriptors, may be open without having shown an admin's token (`http/crowd.rs`). Beyond that the oldest makes way once it is 2 s old, so that strangers can't keep an admin out by holding the places.

## Tests

`a_stranger_cannot_fill_a_controllers_memory…`, `the_api_hangs_up_on_a_stranger_who_falls_silent`, and `the_oldest_stranger_makes_way…` in `control`.

## Cost

No HTTP/2, and idle connections are closed. In such a crowd a join or a reader's call may be cut off and need repeating, and a flood of new connections delays everyone's.

## Review

By reading only. Each place is given back once, whether by an admin's token, an eviction or the end of the connection, and a TLS handshake holds one too. Nothing was found beyond the cost above: at 2,048 places and 2 s, over 1,000 silent connections a second fill the backlog.
