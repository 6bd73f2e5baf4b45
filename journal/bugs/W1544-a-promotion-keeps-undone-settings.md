# W1544: a promotion kept the settings of the update that it undid

## Status

Fixed from cluster version 22.

## Who found it

An independent tester.

## How it showed

A follower was killed just before an update's snapshot. The promoted volume had the earlier backup's data, with the later one's limits and position.

## Cause

An update sets those before it is whole, and a revert puts back only data.

## Fix

An update first notes the volumes' settings in the record, and undoing it puts them back. The record of version 21 has no place for them.

## What it cost

A field in the record while an update is unfinished. The `standby` commands of 0.4.0 refuse such a record.

## Tests

`a_promotion_undoes_the_settings_of_an_unfinished_update`.

For version 21, `a_promotion_undoes_the_settings_of_an_unfinished_update_at_version_21` is expected to fail.
