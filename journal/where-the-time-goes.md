# Where the time goes at a million IOPS

## Status

Current.

## Problem

[The last run at full size](a-million.md) served 97% of a million, with a write p99 of 28 s. It did not say what the machines could have done, or what they were doing meanwhile.
One machine can't answer this, since its nodes share a kernel and have no links: **with a hundred nodes on machines of their own, what limits the load, how near to that limit is Baton, and who makes the tail?**
