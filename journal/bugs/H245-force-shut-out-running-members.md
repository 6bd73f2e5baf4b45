# H245: `--force --timeout 0` shut out members that were running

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

On a healthy cluster, `cert replace-authority --force --timeout 0` cut most nodes off from the controller.

## Cause

It retired the old authority before the controller's next round had certified anyone.

## Fix

The API says which of the members that are behind are running. The command waits up to 15 s for those, whatever its timeout.

## Tests

`keys::a_forced_replacement_with_no_patience_shuts_out_no_member_that_is_running`.

## Cost

A connected member that takes no certificate delays a forced replacement by 15 s, which is the default anyway.

## What a tester of the fix found

Only the node that was dead was shut out.
