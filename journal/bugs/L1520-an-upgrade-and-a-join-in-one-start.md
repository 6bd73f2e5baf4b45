# L1520: a machine that is upgraded and joins again in one start takes another's session

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A host ran 0.4.0 while its name went to another machine. Its first start on the new release was that of its `join --again`, and its stale guest overwrote the other machine's data.

## Cause

With no record of its mark, the agent took none of its exports for one from before a join ([L1143](L1143-two-machines-share-a-generation.md)).

## Fix

With no record, all restored exports count as such. A first mark is made from the certificate's serial, so that an agent that can't save it does not fence itself at its next start.

## What it cost

Nothing.

## Tests

`a_machine_with_no_mark_yet_suspects_each_of_its_exports_but_not_its_own_sessions`.
