# T991: a remnant drops deep reads

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A snapshot was read from a remnant, with many reads at once. They took a second or more.

## Cause

A remnant held 32 reads, and dropped the rest until the host sent them again.

## Fix

Its reads are charged to the shard's memory for requests, as a volume's are, so a host that sends too many is left unread. 256 reads now take 0.05 s.

## What it cost

Nothing that we know of. While memory is short, still only 32 reads may wait for an origin.

## Tests

The case [`remnant_drops_deep_reads`](../../crates/baton/tests/cases/remnant_drops_deep_reads.sh).
