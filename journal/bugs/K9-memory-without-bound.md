# K9: a revoked host, a host or an NBD client takes memory without bound

## How it showed

128 unfinished greetings of a revoked host grew a node by 1.1 GiB, and 8,000 questions about block status by 316 MiB. 24 NBD connections to one disk made an agent hold 785 MiB.

The review that made the list found it.

## Cause

A greeting could be as long as any message. Block status weighed nothing in a shard's budget. An agent counted neither a write that was still arriving nor a reply that was unread.

## Fix

- A greeting may take 1 KiB. A host's later frames may take 128 KiB to a shard, apart from their bulk, and 1 MiB to a controller, since a list can take forty times its frame in memory.
- Block status weighs as much as its longest answer: see [H4](H4-unbounded-connections.md).
- While an attachment's clients hold 64 MiB of such writes and replies, none of them begins another request. One that then keeps another waiting, and moves no byte for 3 s, is closed.

## Tests

`a_revoked_host_cannot_fill_a_nodes_memory…`, `a_hosts_questions_about_its_own_volume…`, both `many_connections_that_each…`, and `a_host_cannot_send_a_shard_a_long_list` in `net`.

## Cost

Clients that stop half-way through long requests can hold up their own VM's other connections for 3 s, and are then closed. No other VM waits.

## Review

By reading only, of the frames' limits and the agent's count, and not of block status. No way past the bounds was found. The client that was kept waiting could be the stopped one itself: a hypervisor that stalled for 3 s, with 64 MiB of replies unread and one more request sent, was closed.
Now a client is closed only while *another* connection waits for the memory (`a_client_that_stalls_with_long_replies_unread…`; not yet reviewed). That may still be another disk of the same stalled hypervisor, which the agent can't tell. QEMU then reconnects.

A tester stalled NBD clients on a real agent. Beside 24 with long replies unread, the agent held 146 MiB, another VM was not slowed, and the same VM's other disk was served within 4 s. Beside two half-sent writes it waited 3 s.
Nothing was found. The lone client that they stalled was not closed, but may not have filled the memory, so that case rests on reading and on the repo's test.

A tester stalled a lone client for 8 s with eight reads of 32 MiB unread. It was not closed, the agent held 90 MiB, and the VM's other disk was served at once, so the memory may again not have been full. Beside twelve more such clients that disk waited 2.7 s, and three clients were closed. Nothing was found.
