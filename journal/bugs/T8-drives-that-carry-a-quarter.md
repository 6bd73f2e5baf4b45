# T8: drives that carry a quarter of the load starve some disks

Fixed in part, and still a known bug where bare drives need over 7 s. [Turns](../turns.md) have replaced the fix below. The half that was about a host's CPU is [with T5](T5-a-hosts-narrow-link.md).

## How it showed

With drives that carried a quarter of the load, and a node dead, the outside check saw a wait of 12.1 s in one run of three. The simulator had 19 s.

## Cause

The drives are busy all the time, with hardly a byte wasted. The waits are uneven, for two reasons:

- A disk's credit follows the rate that it has had. So a slow one keeps 4 requests of its VM's 32 in flight, and needs eight round trips of a second or more.
- The same goes for the shards that share a drive. One that has taken over a dead node's volumes gains its share only slowly.

## Fix

- [A disk](../../crates/core/src/agent/disk/mod.rs) whose last 32 answers took over 2 s may have 1 MiB in flight whatever its credit, or 256 KiB while its host has much in flight already. On a slow link, pacing decides that as before.
- [A path's shares](../../crates/core/src/flow/credit.rs) grow with the square of how long its first write has been due. They are at most what it delivers in two of the drive's flushes, or in a second,
  and don't grow while heartbeats take over 150 ms. So a narrow link gets no more than before.

| The longest wait, s | Bare drives | Before | After |
| --- | --- | --- | --- |
| The outside check's `slow-drives-one-dead` | 1.9 | 6.3, 9.3 | 5.0, 5.7 |
| Simulator: 245 volumes, a node dead, drives of 8 MB/s | 8.3 | 15.2 | **12.0** |
| 6 MB/s | 11.1 | 18.9 | **17.0** |

The bare drives of the last two rows are a model that serves the same load in order of arrival. With only the second part of the fix, the first row had 6.3 to 10.6 s in five runs.

Letting such a disk have 32 requests of any size gave 4.0 to 5.1 s in the first row, but failed `a_link_that_every_majority_needs_is_kept_full_of_useful_work`.
Ordering each path's queue by the age of the VM's queue was tried too, and gave 14 to 16.5 s at 8 MB/s. Letting patience grow to 1.5 s gave 11.7 to 13.4 s.

## What is left

A write passes two queues, at its target's drive and on the way to a follower, and each shard orders only its own. So the longest wait can still be over 10 s where bare drives need 6 s or more.

## Tests

`a_disk_whose_queue_moves_slowly_comes_to_have_all_of_it_in_flight` and `overdue_writes_get_larger_shares_of_a_busy_drive_and_not_of_a_link`.
The last two rows are marked: `no_queue_is_starved_when_a_node_dies_among_disks_that_carry_a_third_of_the_load`, and `…_a_quarter_of_the_load`.
The simulator has no races, so both must fail. They wait 11.4 and 17.2 s.

## Cost

Under such overload more waits at the nodes, within the same limits on memory, and less in the VMs.

## Review

A tester read it, and ran two of the outside check's scenarios once each. `slow-drives-one-dead` waited at most 5.1 s, and `narrow-node` 1.7 s. Both kept every promise. A host's narrow link was not run.

## A second look

Nothing more was tried. At 6 MB/s the bare drives need 11.1 s, so nothing could keep P4. At 8 MB/s they need 8.3 s, and the 3 s beyond that are Baton's. To win those, shards would have to order their queues together.

A file system that allocates slowly is such a drive for writes to new space ([T37](T37-slow-allocation.md)). At 300 ms a slab it gives 27 MiB/s, which is 430 scattered writes a second, once the log is full.

## After the changes to flow

The marked tests wait for 11.8 s at 8 MB/s, and 16.9 s at 6. The bare drives need 8.3 and 11.1 s, so Baton takes 1.4 and 1.5 times that. No small fix was found.
