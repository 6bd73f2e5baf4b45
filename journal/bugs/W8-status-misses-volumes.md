# W8: `status` was ok while volumes were lost, or etcd was full

## How it showed

With all three of a volume's nodes down or emptied, it was not listed as unavailable. With etcd gone, `migrations` was empty and nothing said why. With etcd full, all was `ok`.

The review that made the list found it, and so did the outside check.

## Cause

Only surviving replicas reported a volume. Failed reads were turned into empty lists. And the catalog was judged by a read alone.

## Fix

Each controller compares the catalog with the shards that are down or have just come up (`upkeep/unheld.rs`). A volume that all three lack, and that has no target, counts in `status` and in the metric.
A list that could not be read is a warning. So is a claim to lead that etcd refuses, which also clears `baton_control_catalog_up`.

## Tests

`status_is_not_healthy_when…`, `status_names_a_volume_whose…`, `status_does_not_say_that_there_is_no_migration…` and `status_is_not_ok_while_etcd_is_full`.

## Cost

Each controller reads a shard's placements when that comes up, and every 10 s while it is down or lacks a volume. Such a volume is listed after about 5 s, and a full etcd after about 10.

## Review

By reading, of `unheld.rs` and the claim to lead. Nothing was found.
