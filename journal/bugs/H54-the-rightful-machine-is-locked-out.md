# H54: shutting out old keys could lock out the rightful machine

## Status

Replaced by [the roster](../roster.md) from version 19 on.

## How it showed

A tester of [W54's fix](W54-H40-a-replaced-machine-returns.md) found three ways. None lost data.

1. The last controller was restored from credentials older than its latest join. Every member refused it, and nothing said what to do.
2. A rebuild missed a shut-out that only an absent node knew of. The old machine later joined again with its old key, which the nodes refused, and its successor was shut out.
3. A name's old key was lost with the catalog. A later, rightful key was taken for it, and shut out.

## Cause

1. The refusal is right, but the guide did not ask for a new backup.
2. A node that returned was asked for the names that it knew to be revoked, and not for the keys.
3. A guess that never expired.

## Fix

1. The guide asks for the backup. It and the rebuild's error give the remedy, `baton cert issue`. `baton status` still does not name the cause.
2. The catalog counts as old when such a node returns, and the next rebuild learns the key.
3. Only a key that the catalog knew before the join is shut out.

## Tests

In `replaced_machines.rs`: `a_rebuild_that_no_node_answers_…`, `a_shut_out_that_a_rebuild_has_missed_…` and `a_later_key_is_not_taken_…`.

## Cost

A key that was lost with the catalog is no longer shut out: [W66](W66-an-old-key-that-is-not-shut-out.md). Two fields of a succession's row are unused, and keep its format.

## Review

A tester reran the first cases on real processes. The second and third pass, after the rebuild that status now asks for. In the first the controller is still refused, as intended, and the remedy that the error gives works. **Broken in part (H58):** a machine that joins again with its old key before the absent node returns is shut out then, while it serves a VM. And if that node is back only while no controller runs, the catalog never learns, and further joins don't help.
