# H58: a shut-out that the catalog has not learnt locks out the rightful machine

## Status

Fixed by [the roster](../roster.md).

## How it showed

A tester of [H54's fix](H54-the-rightful-machine-is-locked-out.md) replaced a host while only one node was up, and rebuilt a lost catalog without that node. The old machine then had its name back with `--again`.
When the node returned, the machine was shut out, and its VM's I/O hung. If the node is back only while no controller is, further joins don't help either.

## Cause

`join` keeps a machine's key unless the catalog calls it replaced. Here only a node knows that.

## Fix

None has been built. `join` could always make a new key. But it must then keep the old one until it has a certificate, or a join that fails would stop a running member. That needs a second key file, and its own tests of crashes.

## Test

Expected to fail: `a_machine_that_has_its_name_back_stays_in_when_an_earlier_shut_out_comes_to_light`.
