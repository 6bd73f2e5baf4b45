# T1108: a deep queue starves on a full link

## Status

Open. One attempt let a paced disk with over 32 unsent requests have 4 MiB in flight. The case then waited 15 s in one run, and the scenario was unchanged, so it was not kept.

## Who found it

An independent tester.

## How it showed

On a link of 10 MB/s, sixteen NBD disks kept 32 MiB of large writes queued. A vhost-user-blk disk kept 512 writes of 4 KiB queued, and they waited 22 to 45 s. All that was queued needed 3.6 s.

## Cause

A short link is shared out by requests, for VMs that keep 32 waiting (`core/src/agent/pace.rs`). The agent never looks at how many stand in the rings.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Count the rings' waiting requests, and pace by bytes as well.

## Test

The case [`deep_queue_starves_on_a_full_link`](../../crates/baton/tests/cases/deep_queue_starves_on_a_full_link.py) is expected to fail, and so is the scenario `many_queues_of_one_disk_keep_up_with_bulk_writers_on_their_hosts_full_link`.
