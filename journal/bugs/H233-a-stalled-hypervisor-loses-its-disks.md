# H233: a hypervisor that stalls for over 3 s has its connections closed

## How it showed

One client had 32 reads of 1 MiB queued on each of seven disks, and one of 4 KiB on an eighth. It stalled for 5 s, and all seven were closed. A tester of NBD clients found it. K9's review had admitted it.

## Cause

While an attachment's clients held 64 MiB, none could begin any request, or even a handshake. One that kept another waiting for 3 s was closed, though both were the same stalled process.

## Fix

- A client is closed only for another process's sake, which `SO_PEERCRED` tells.
- That alone would let a health probe close a stalled hypervisor, and would hang a client that reads its connections one by one. So beyond 64 MiB each connection may still have one request. It may take 128 KiB, or half of what is left of 128 MiB.

The peer's id is now read through `nix`. The type that `rustix` has for it can't hold the 0 that the kernel gives for another namespace's process.

## Tests

`a_hypervisor_that_stalls_with_replies_unread_keeps_all_of_its_disks`. `a_stalled_client_is_closed_for_another_process_that_needs_its_memory` keeps K9's rule.

## Cost

An attachment's clients may hold 64 MiB more, and 128 KiB for each connection. A process that leaves 64 MiB unread, and then waits for a request that doesn't fit, waits until it reads. An agent in a process namespace of its own can't tell processes apart, and takes each connection for another.

## What a tester of the fix found

13 stalled connections of one process stayed open, with a peak of 152 MiB.
