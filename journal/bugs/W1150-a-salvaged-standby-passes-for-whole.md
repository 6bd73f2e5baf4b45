# W1150: a salvaged standby passes for whole

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A standby's update had stopped half way when two nodes were lost. After a salvage, a VM could attach a mix of two backups.

## Cause

A standby guards its volumes by their ids, and a salvage makes a volume with a new one.

## Fix

The new volume is marked unfinished, unless the standby is promoted, or is idle and the salvaged copy has its last snapshot.

A rebuild records a salvage again if its volume had no second node. It finds the standby by the old volume's former name. If the standby has been deleted meanwhile, the copy itself tells: its owner is an update whose snapshot it lacks.

## What it cost

Nothing. `volume finish` frees the volume for an operator who wants it as it is.

## Tests

`a_volume_that_is_salvaged_during_an_update_is_unfinished`.

Also `a_salvaged_update_is_unfinished_though_the_catalog_is_lost_before_it_has_a_second_node`.
