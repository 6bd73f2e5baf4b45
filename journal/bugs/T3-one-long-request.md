# T3: one long request cut every other disk of its host to one request at a time

## How it showed

Beside one write of 32 MiB that waited for a majority, or for its volume's limit, another VM's queue of small writes took 14.7 s, and not 0.2.
A write of 16 MiB whose acknowledgement a switch held also stopped its own disk's reads.

The review of the host found it.

## Cause

A disk may hold half of what is free in the agent's window of 32 MiB. Every request was charged in full until it was answered, whatever it waited for.

## Fix

The window is charged for what a disk has in flight, and as much again. One long request on each disk counts as a single piece. A disk that has had no answer for 3 s is charged nothing.
A write that has landed takes none of its disk's room while a switch holds its acknowledgement.

## Tests

- `a_long_write_to_a_volume_with_no_majority_stalls_no_other_vm_of_its_host`
- `a_long_write_that_waits_for_its_volumes_limit_stalls_no_other_vm_of_its_host`
- `reads_go_on_while_a_switch_holds_the_acknowledgement_of_a_long_write`
- `many_long_writes_and_many_stuck_disks_leave_another_all_the_room_that_it_has_alone`

## Cost

Memory. A disk that is stuck or limited may hold up to 16 MiB outside the window, besides the one request that it always could.

## Review

A tester ran small writes beside 12 disks that held writes of 64 KiB to 32 MiB, first for their limits and then for a majority. They took at most 0.2 s, against 0.1 s alone. The agent held 220 to 240 MiB,
and the writes that had waited for a majority all landed when it was back. Nothing was found. The held switch was judged by reading only.
