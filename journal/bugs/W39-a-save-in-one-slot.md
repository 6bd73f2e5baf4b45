# W39: an export that was reported as saved could be in only one of the agent's two slots

## How it showed

A reviewer of W16's fix found it by reading. Damage to that slot then brought back an older export, as in W16.

## Cause

A save that somebody awaits goes to both slots, but was skipped if an earlier one, which nobody had awaited, had the same contents.

## Fix

An awaited save is skipped only if both slots are known to have it.

## Test

`what_was_reported_saved_outlasts_damage_to_either_slot_though_it_was_no_change`

## Cost

At times two more flushes for a repeated command.

## Review

By reading only. A save counts as in both slots only after both writes, and not at a start. Nothing was found.
