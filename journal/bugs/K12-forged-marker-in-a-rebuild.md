# K12: a rebuild puts a hostile host's volume into another tenant's snapshot

## How it showed

A host sent markers with the ids of others' snapshots on its own volume. After a rebuild, that volume was part of one of them.

The review that made the list found it.

## Cause

A rebuild grouped a snapshot's parts by id alone.

## Fix

A part with no label counts only if it has the same cut as the labelled parts, and their label leaves a place for it. Only controllers write labels, and only the host that ran the VM has seen the cut.

## Tests

`a_marker_that_a_host_has_forged_puts_its_volume_in_nobody_elses_snapshot`.

## Cost

None. The forged snapshot stays on the forger's own volume.

## Review

By reading only. The cut is 64 random bits, so another host can't match it. The host that ran the VM can, if a part has no label or is absent: its own volume then takes that place, or has the unlabelled part left out. That host had the VM's data anyway. Nothing else was found.
