# H280: copies with many flaws are not seen to mend each other

This bug is open. It loses no data.

## How it showed

A review of 0.2.0 found it admitted under [letting a copy go](../letting-a-copy-go.md), and a test of that rule shows it.
After a power cut one node lacks a drive, and both other copies are incomplete, one of them in over 256 extents. The write-off and the volume then wait for `trust-disks`, though the two have every block between them (C20).
At version 18 any two incomplete copies do that.

## Cause

A copy lists at most 256 incomplete extents, so that its description fits in a message. Without both lists, nothing shows that they lack different blocks.

## Options

A higher limit only moves the edge. A cure must page through the lists, which needs a new message. It was not tried.

## Tests

`two_replicas_stand_in_together_though_one_has_hundreds_of_damaged_extents`.
