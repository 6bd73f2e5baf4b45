# H507: controllers disagree on when to rebuild

## How it showed

Two said "rebuilt in 597 s" while the third, which led, rebuilt at 60.

## Cause

`[upkeep]` was each controller's own, and `join` writes the defaults.

## Fix

The catalog has the settings, and what each controller's config last said. A config changes only the keys in which it differs from that. So the keys go on working, the last change wins, and neither a restart nor a new controller undoes one.

## Tests

`every_controller_goes_by_the_setting_that_was_last_changed_on_any`.
