# L57: `trust-disks` dropped the answer of a node that was merely slow

## How it showed

A tester of the attempt at [H65](H65-an-answer-from-a-dying-drive.md) rebooted a node whose disk had lost a write, beside one that was absent and one with slow flushes. The operator's word for the absent one waived the slow one too, and its copy of the write was overwritten.

## Cause

That attempt took any peer with no flush for 3 s for one that is away.

## Fix

The attempt is undone.

## Tests

None of its own. H65's marked test fails if the attempt comes back.

## Cost

H65 was open again, until [one rule for letting a copy go](../letting-a-copy-go.md).

## Review

With the attempt at H65 undone, a tester reran the case with a failing drive and with a slow one. The write was kept in both.
