# K22: a hostile destination takes a disk from the source of an aborted migration

## Status

Open. No fix has been tried.

## How it showed

The review of 0.2.0 found it by reading. On real processes, a destination claims a VM's second disk and not its lead. The abort gets 200, and the source's next write to that disk gets EPERM. That breaks P5.

The destination keeps nothing: since [K2](K2-disk-kept-after-an-abort.md), the abort releases it.

## Cause

Each volume's log takes the offered host's `Claim` by itself. Only the agent makes sure that the lead is claimed first.

## Fix

Untried. A log could take a claim only with proof that the lead has switched, which needs a new record. Or an abort could be refused once any disk has been claimed,
but the disks whose offers it has already withdrawn must then be offered again. Giving the disk back would hide the destination's writes from a running guest.

## Tests

`an_abort_leaves_the_source_a_disk_that_the_destination_claimed_out_of_turn`.
