# W6: a rebuild gave a live volume's name away, and dropped its attachment

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

Two volumes had one name. The rebuild renamed the one in use, called it probably deleted, and closed its VM's disk. A volume that had once been renamed lost its VM at every later rebuild.

The review that made the list found it.

## Cause

The name went to the later `created_ms`, by two controllers' clocks. A renamed volume was taken for a deleted one. And its label kept the old name.

## Fix

The name goes to the volume that a host exports, and otherwise to the higher id. A renamed volume keeps its attachment unless its host denies it. The rebuild writes the new name to its log, and no longer says that it was deleted.

## Tests

`a_volume_in_use_keeps_its_name…` and `a_volume_that_a_rebuild_has_renamed…`.

## Cost

If both are in use, one's URI changes with its name. Connections that are open stay.

## Review

By reading. No VM that may be running loses its disk. A deleted volume that comes back (W17) while its last host is silent now takes the name from a namesake that is detached. The report names both, and no data goes.
That has since been mended for a leftover: a silent host counts only for a volume that has a majority (`a_leftover_whose_host_is_silent…`, not yet reviewed).
One with a majority can't be told from a volume whose VM runs on that host.

A tester read the change for leftovers, and did not run it. It changes only which of two namesakes keeps the name. A live volume with no majority and a silent host now loses its name to a namesake with a higher id, but keeps its attachment and data. Nothing else was found.
