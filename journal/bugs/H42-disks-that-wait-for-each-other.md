# H42 and H45: on a silent host, a disk that was joining held up those that left

## How it showed

With one disk being added to a frozen host and another removed, no migration could begin (H42). And a connection could not be deleted on a dead host while another was being made (H45). A tester found both.

## Cause

A call sent its exports in turn, and two waits for a frozen host used up its time. And it gave up at the first disk that could not join, before it came to those that were leaving.

## Fix

The exports go at once. Disks leave even if others can't join, and the call that removes one then succeeds. The rest stay for the reconciler.

## Tests

`a_vm_is_rescued_from_a_host_that_froze_while_one_of_its_disks_was_replaced` and `a_disk_leaves_a_silent_host_though_another_is_waiting_to_join_it`.

## Cost

None that is known.

## Review

A tester reran the case, which passes. A disk that left a frozen host while another was joining was fenced there, and the other joined once the host woke. A repeat of the call that removed it gets 503 for as long as the host is frozen, with or without a joining disk.
