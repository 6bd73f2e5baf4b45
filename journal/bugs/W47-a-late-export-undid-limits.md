# W47: a repeated call undid a change of limits at the host

## How it showed

A repeat of the call that added a disk ran beside one that lifted its limit. Both got 200, and the disk stayed throttled. A tester found it.

## Cause

The repeat's export had the old limits, and came last. Sizes only rise, but limits had no order.

## Fix

Each change of limits draws a number, like a generation, so it rises through a rebuild too. The agent keeps it with the export, and ignores limits with a lower one.

## Tests

`a_late_export_undoes_no_change_of_limits`, of the agent. The tester's race passed 1,798 tries, and had failed within ten.

## Cost

A new field in a row, in the command and in the agent's saved exports.

## Review

A tester reran the race, which passes, and measured the rate after changes on both sides of a lost catalog, a restore and an agent's restart. The latest limit held each time.
