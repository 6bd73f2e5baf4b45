# T95: an agent gives its nodes' descriptors to waiting clients

## How it showed

An agent was at its limit of 100 descriptors, with more clients waiting. After a rolling restart of the nodes, a connected VM's write had no answer in 20 s. A tester of NBD clients found it.

## Cause

Each lost connection to a node freed a descriptor, and the next `accept` took it.

## Fix

Clients never get the last 48 descriptors, nor two for each shard that an export has named. Further clients wait in the socket's backlog, and the log says to raise the limit.

## Tests

`clients_leave_an_agent_the_descriptors_for_its_nodes`.

## Cost

An agent at its limit serves that many fewer clients. With a limit under about 60 it serves none.

## What a tester of the fix found

Its case passes. Nothing more was tried.
