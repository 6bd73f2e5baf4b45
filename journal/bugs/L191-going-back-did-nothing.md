# L191: going back to a remnant or to the old volume did nothing

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

A volume was salvaged from a stale copy, and used. `volume salvage db --accept-data-loss` with `--of db.v1` or `--node n1` then exited with 0, and left it as it was (O5, D14).
Whoever believed that and deleted `db.v1` lost the writes that they had meant to get back.

## Cause

Any filter that admitted the present volume's source counted as a repeat, for ever.

## Fix

Such a call is no repeat in two cases:

- The volume's log shows that it has been attached, and the caller names its present `if_revision` or `if_id`, as the command line does.
- `of` names the volume that it was salvaged from, and that has a better copy now. A copy that going back has frozen is not outdone in this way, or each repeat would freeze one more replica of a volume that runs.

A bare API call with the same body as the one that made the volume stays a repeat, since a late one must harm no later write.

## Tests

`stale_calls::going_back_to_a_remnant_or_to_the_old_volume_is_not_taken_for_a_repeat`.

## Cost

A command line that is run again after the volume has been attached makes another volume. The earlier one is kept. No format changes.

## What a tester of the fix found

Going back to a remnant or to the old volume gave the right data, the latter also after a rebuild. Repeats changed nothing.
