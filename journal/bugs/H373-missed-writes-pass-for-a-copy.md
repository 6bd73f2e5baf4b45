# H373: writes that were missed just after a snapshot pass for a copy

Fixed. The author of [H370](H370-catch-up-stops-before-the-trims.md)'s fix found it by reading, and the simulator showed it.

## Cause

A replica fetches missed writes until its node is 92% full, and what it has lost with a drive only until 88%. `lacks_a_copy_of` tells them apart by whether the gap begins where a layer does.
So does the gap of a node that left when the volume's last entry was a snapshot. Between 88% and 92% it stays behind (C20), and `status` asks for room.

## Fix

A replica [notes its size](../reserve-then-rejoin.md#decision) when it skips ahead with no gaps, and forgets that when it loses a page. While it has that note, its gaps are missed writes.
Until version 21 is finalised, a second restart during the repair may lose the note.

## Test

`writes_that_were_missed_just_after_a_snapshot_are_fetched_into_the_guests_room`.
