# A million IOPS on a hundred nodes

## Status

Planned.

## Problem

One machine can't answer this: does a request's cost, and the tail, hold when a hundred nodes each have their own kernel, link and disk, and a rack is lost at the peak?
[The last such run](scaling.md#what-went-wrong) served 804,899 IOPS with a write p99 of 66 s, broke P4 on two starved hosts, and moved 1,864 targets that were on no lost node.

Twelve nodes at 10,000 IOPS each come first, with a drain, a power loss, a partition, a destroyed node and a reboot beside it. They also give the cost of a request to compare with.
