# L1564: one rack acknowledges a write alone

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

By reading. Once the last node of a third rack is removed, a volume has two replicas in one rack, and those are a majority.

## Cause

Three replicas in two racks.

## Fix

None was built. A quorum that needs both racks would stop every such volume at the loss of either, and a refusal of the removal would keep them on two replicas for good. `status` warns.

## Tests

`a_write_is_in_both_racks_of_a_volume_that_has_only_two` is expected to fail.
