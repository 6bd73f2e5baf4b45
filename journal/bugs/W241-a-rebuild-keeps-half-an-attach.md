# W241: a rebuild kept half of an attach

A tester who checked a record of requests against the promises found it.

## How it showed

An attach of two disks got 503, and the catalog was lost. The rebuild listed the VM with one disk, and the repeat got 409 for good (A8, O6).

## Cause

A rebuild knows an unfinished attach by an unclaimed offer. One disk was claimed before the other had its offer.

## Fix

No disk is claimed before all have their offers.

## Tests

`an_attach_that_had_reached_one_disk_can_be_repeated_after_a_rebuild`.

## Cost

Each claim waits for the slowest disk's offer.

## What a tester of the fix found

160 VMs of three disks met a rebuild at a random step. No data was wrong, and no attach was left half done. One got stuck, which is H242.
