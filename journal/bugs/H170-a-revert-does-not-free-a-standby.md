# H170: the revert that a standby's refusal advises changes nothing

A tester of backups found it. L96's fix had caused it.

## How it showed

After the revert, `follow` and `promote` still said that the volume had been in use.

## Cause

A revert left no trace in the history.

## Fix

A revert to a standby's snapshot is recorded there. The tester's case now stops in its set-up, where W145 refuses the VM.

## Tests

`a_vms_writes_to_a_standby_outlast_its_history_and_go_only_with_a_revert`.

## Cost

One more write to the catalog.
