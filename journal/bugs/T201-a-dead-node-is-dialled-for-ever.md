# T201: a dead node is dialled eight times a second for ever

## Status

Fixed.

## How it showed

Each host and shard went on dialling each shard of a node whose process had long been dead. For a rack of the target fleet that is 52,600 dials a second.

## Cause

The wait between dials stopped growing at 128 ms, so that a return is noticed quickly.

## Fix

After about 10 s of refusals a shard is dialled once in 2 s. A return is still noticed at once by whoever needs it:

- A node that returns dials its peers itself.
- A host with a request that waits for that shard, or that searches for a target, hastens its dials.
- Any news of addresses from a controller brings one dial.

Dials that get no answer at all are unchanged. They already take turns, at 14 a second for each host, and cost a dead machine nothing. After a partition neither end knows to dial first.

## Tests

`a_long_dead_shard_is_dialled_seldom_unless_it_is_needed_or_there_is_news`.
