# W1565: a failed migration fences an idle KubeVirt guest

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

In [the attacher's model](../kubernetes.md#what-went-wrong). The source is fenced, and KubeVirt keeps it.

## Cause

An idle source lets its destination's first write take the disks, so that no call is needed. KubeVirt may still call that migration failed.

## Fix

None was built. Once the target's write is acknowledged, the source's memory is older than its disks, so giving them back would corrupt them. Holding every such write for a call would make each switch need a controller.

## Tests

The Kubernetes suite's `test_a_source_that_has_lost_its_disks…` shows it, and that the stale guest gets no further. It has no mark.
