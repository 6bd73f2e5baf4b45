# H283: a write-off behind a flood of records stops a shard's commits

This bug is open. It loses no data, and a restart of the node ends it.

## How it showed

[H88](H88-a-rescue-behind-a-flood.md) suspected it, and a test of the store shows it. One drive was dead, with a write that was not yet applied. The other hung while more records piled up than it had room for.
The dead drive was written off meanwhile. The shard committed nothing more, even once the other drive worked.

## Cause

A write-off logs the unapplied writes of its drive again, behind the pile. An emergency checkpoint can skip only records without data.

## Options

- Put the write-off off until the pile has gone. The pile may be there because a commit waits for that very drive, and the two would then wait for each other.
- Let an emergency checkpoint carry unapplied writes. That is the cure, and changes what room a log must keep.

Neither was built.

## Tests

`a_write_off_behind_more_records_than_there_is_room_for_is_still_committed`, which also checks that a restart ends it.
