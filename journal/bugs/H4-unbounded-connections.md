# H4: with over 96 MiB in flight, a connection is closed and refilled for ever

## How it showed

600 disks of one host that each read 1 MiB were never answered, with no fault at all. Nor were 336 long writes after a glitch, or 250 questions about the block status of a scattered GiB.

The review that made the list found it.

## Cause

A connection was closed once 96 MiB waited on it, and the agent then sent everything again. Nothing kept a backlog below that.
A shard looked at its budget only between turns, though one read of a socket brings thousands of requests. Unsent answers and block status counted for nothing, and nor did what a follower relayed.

## Fix

Each direction now has a bound of its own (`net/src/endpoint/pushback.rs`).

- **Shard to host.** A shard takes hosts' messages one at a time and in rotation, while its budget has room. A host with 8 MiB of answers unsent waits, and holds up no other. Once 48 MiB are unsent in all, each host gets 512 KiB, with its reads under way. All wait at 144 MiB. Block status weighs as much as its longest answer.
- **Host to shard.** That connection is never closed for its backlog, whose data the agent holds anyway. Each time that it has grown by 96 MiB, the copies from earlier rounds and those already answered are dropped from it.
- **Through a follower.** A host has at most 8 MiB under way through each. If many hosts together fill a connection between shards by half, relayed messages are dropped, and their hosts ask again.

A host's connection is still closed if TCP can send it no byte for 3 s while the shard has 48 MiB unsent. That host is stopped, not busy, and its answers would keep the room from the others.

The first version did not count reads under way, so hosts on narrow links took all the room, and a healthy one waited 8.5 s. It also took such hosts for stopped, since it went by writes to the socket.

## Tests

`one_long_read_on_each_of_many_disks…`, `one_long_write_on_each_of_many_disks…` and `many_questions_about_the_status…` on real processes.
In `net`: `a_host_that_asks_for_more_than_a_backlog_may_hold…`, `hosts_that_have_stopped…`, `beside_hosts_that_lag…`, `requests_to_be_relayed_wait…`, `relayed_answers_never_close…` and `a_hosts_long_backlog_loses_its_stale_copies…`.

## Cost

While a host waits at a shard, all of its requests to that shard do, whichever volume they are for. A shard works on at most 32 questions about a whole GiB at once. A host whose link is so congested that TCP sends it nothing for 3 s is still cut off in a crowd, and asks again: up to four times a minute at each node, with six hosts at 2 Mbit/s. A healthy host beside them waited 0.1 s. The speed was not measured.

## Review

Up to twelve hosts behind links of 2 to 12 Mbit/s read 1 MiB from each of 96 to 192 disks, on real processes. All went on being answered. Two things were found, and were not mended at this review:

- Slow hosts hold up a healthy one, since nobody is served at 96 MiB, and a host's bound doesn't count the reads that have begun. The longest wait was 8.5 s, beside eight hosts at 10 Mbit/s. None of seven runs passed 10 s.
- Hosts that are slow, and not stopped, still have their connections closed. At 2 Mbit/s only 28% of what their links could carry was of use.

A later reviewer added `a_host_on_a_narrow_link_keeps_its_connection_in_a_crowd`, for the mend that had only a script.
