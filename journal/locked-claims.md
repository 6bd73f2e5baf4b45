# A destination proves that it has claimed the lead

## Status

Current.

## Problem

A VM's disks have separate logs, and the lead's decides between a switch and an abort. Only the destination's agent saw to it that the lead was claimed first, so a hostile one could take another disk alone ([K22](bugs/K22-a-destination-takes-a-disk.md)). The switch must need no controller (C9).

## Options

| Option | Outcome |
| --- | --- |
| Refuse an abort once any disk is claimed | A claim can land between the look and the withdrawal. It would also let a destination end a hold. |
| Give the disk back | A running guest would not know of the destination's writes. |
| Each target asks the lead's | One more round trip in the switch, and a new path between volumes. |
| A secret that the lead's log tells to whoever has claimed it | No more round trips in the switch. Two more commits at `begin`, and one more in a controller's switch. |

## Decision

The secret, in version 20. The lead's log keeps the first key that it gets, so two controllers and a rebuilt catalog agree on it with no row. A VM with one disk is locked only for the sake of [its seals](sealed-stamps.md).

## What went wrong

The first plan put the lock after the offer. A host can guess its generation, and claim in between. A migration that was offered before the finalisation may also have had its lead claimed with no key. So a log takes a first lock only ahead of the offer.

If the lead is deleted in a migration, its key goes with it. A controller's next look makes the next disk the lead.
