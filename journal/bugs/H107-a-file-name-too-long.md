# H107: `snapshot backup` failed for long names

**Status:** fixed.

## Problem

A tester of backups gave a volume and a snapshot 128 letters each. `VOLUME@SNAPSHOT.qcow2.partial` was then longer than a file's name may be.

## Decision

Such a name is cut, and ends in a sum of the whole. Every name that worked stays as it was. The labels in the file have the full names.

**Tests:** `repositories::faults::a_chain_of_files_takes_the_longest_names`.

**Cost:** None.

## What a tester of the fix found

Names at and past the limit work. 0.2.0 refuses a chain with shortened names.
