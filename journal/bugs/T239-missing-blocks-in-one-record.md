# T239: after a write-off, a checkpoint takes long turns

## Status

Open. It is what is left of [T203](T203-walks-in-one-turn.md).

## How it showed

By reading. A write-off's longest turn was 23 ms with volumes of 12 GB, which this would explain. A volume of 500 GB would then take about a second.

## Cause

A lost drive leaves a list of missing blocks for most of a volume's extents, until they are repaired. A checkpoint writes that list as one record, and the volume's first change after the checkpoint has begun copies it whole.

## Fix

Not built. The lists can be shared and written in groups, as rows are.
