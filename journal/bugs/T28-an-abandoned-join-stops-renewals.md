# T28: after an abandoned join, the machine that ran was never certified again

## How it showed

A tester joined a running host's name again, on a machine that never started. `cert replace-authority` then waited for ever for that host. With `--force` it shut the host out, and its VM's I/O was held.

## Cause

The join put the new key in the catalog at once, and only that key was certified under the name.

## Fix

Until the new key connects, the name's earlier keys count as its own. A controller judges a connected member afresh when the catalog has another key for it, and records whichever of those keys is shown.
`baton status` names such a machine.

## Tests

`machines_whose_names_were_joined_in_vain_are_certified_by_the_next_authority` failed without the fix. `a_successor_is_certified_though_the_old_machine_has_connected_since_its_join` guards the other order. The tester's script passes.

## Cost

While the old machine runs, a replacement of the authority does not wait for a successor that has yet to start. That one must then join once more.

## Review

A tester reran two of the cases, which pass. With three controllers, four joins were then abandoned: two for one host, one for another and one for a controller. The authority was replaced with and without force, and writes succeeded after each. One successor then joined once more, was certified by a third replacement, and served. No fault was found. Status says of the old machine that its certificate is not renewed, which is no longer so.
