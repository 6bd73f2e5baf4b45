# H1290: `join --cores 0` left a config that refused the corrected command

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`join --cores 0` failed, and the corrected command was then refused. So it was with a capacity that lacks its unit, a drive that is named twice, and `init`.

## Cause

Those values were checked only in the config, after that had been written.

## Fix

`init` and `join` check them first, by the node's own rules.

## What it cost

Nothing.

## Tests

The case [`bad_cores_stick`](../../crates/baton/tests/cases/bad_cores_stick.sh).
