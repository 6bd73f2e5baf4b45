# W942: a repeated finalise goes too far

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

On a cluster from 0.2.0 with a dead node, `upgrade finalise --without` was refused, since another node had yet to start. Its repeat went to version 21, not 20, so 0.3.0 could never be put back.

## Cause

The refused call still lets the cluster go on to version 20 once that node starts. The repeat then finds no wait to end, and asks for the newest version (`baton/src/upgrade.rs`, `control/src/waiting.rs`).

## Fix

A controller forgets the names as it refuses the call. While it answers that the wait will end by itself, it keeps them for 6 s after each try.

## What it cost

The names of several calls no longer add up, so one call must name every dead member. A repeat of a call that has succeeded still goes on to the newest version.

## Tests

`a_refused_call_passes_no_node_over_so_its_repeat_goes_no_further`, and the case `repeated_finalise_ends_rollback`.
