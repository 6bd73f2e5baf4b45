# T1561: a reboot beside a node that has just gone holds I/O

## Status

Open, with no known fix.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

The promises list it among what they need.

## Cause

A rebooted node can't prove that its disk kept its last writes, and the absent one may have their only other copy.

## Fix

None is possible without trusting flushes: [L1](L1-old-disks.md) has the argument. `trust_flushes` gives that word in advance.

## Tests

`a_reboot_beside_a_node_that_has_just_gone_stalls_nothing_for_long` is expected to fail.
