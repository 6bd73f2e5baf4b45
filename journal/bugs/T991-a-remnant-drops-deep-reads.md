# T991: a remnant drops deep reads

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A snapshot was read from a remnant, with many reads at once. They took a second or more.

## Cause

A remnant holds 32 reads, and drops the rest until the host sends them again (`core/src/shard/remnant_reads.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Let them wait, as a volume's reads do.

## Test

The case [`remnant_drops_deep_reads`](../../crates/baton/tests/cases/remnant_drops_deep_reads.sh) is expected to fail.
