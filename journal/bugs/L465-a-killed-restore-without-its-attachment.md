# L465: a killed restore's volumes lost their guard with its attachment

## Status

Fixed. At version 20, 0.3.0's command line leaves two cases that no controller can tell from a success: see the end. That argument has stood a tester's attack, and is among the limits.

## How it showed

It is what the fix of [L400](L400-a-backup-of-an-unfinished-restore.md) left. At version 20 a restore was killed, and its attachment was deleted. The half-filled volume could then be attached, or backed up as the VM (D1, D6).

## Cause

Version 20 has no field for the mark, and 0.3.0's command line sets none. A restore that succeeds ends by deleting its attachment too.

## Fix

Version 20 does have the volume's `creator`, in its row and in its label. So the mark can be a prefix of that (`catalog/filling.rs`), which 0.3.0 keeps, and a rebuild restores. This release's commands set and clear it once no controller runs 0.3.0.

For older commands the controller sets it, when somebody else takes a volume from their attachment: by deleting that, by removing a disk, or by a salvage. Their own deletion has no guard and no `User-Agent`.
`baton attachment delete` has always given a guard, and curl and the usual HTTP libraries give their name.

To refuse the deletion would have needed no mark, but would have broken the steps in 0.3.0's guide. To delete the volumes with it would have lost whole ones: a restore whose own deletion fails tells the operator to repeat it. `baton volume finish` is the way on from there.

## Tests

`a_killed_restores_volume_stays_guarded_without_its_attachment_at_version_20`, which runs 0.3.0's own command too.

## What can't be told apart

After its copy, an old command makes one call, `DELETE /v1/attachments/NAME`, and then only reads. It makes the same call whether the copy has succeeded or failed. It tells no controller how much it means to write, and any content is a possible image.
It closes its NBD connections in the same way after a failure as after a success, and a killed one's may all have been closed already. So a controller that lets 0.3.0's restores succeed must also unguard the volumes when:

- another program sends that very request, with no guard and no `User-Agent`;
- the command has failed, has deleted its attachment, and is killed or cut off before it has deleted its volumes. If it lives, it names them.

The tester pointed out that only version 20 must let them succeed, for the sake of a rollback. Such a command is known by its first call, so version 21 refuses it there.

## What a tester found

The argument stands for a controller that lets 0.3.0's command succeed. Its only later sign of success is a bare `GET`, which its `volume show` sends too. But its first call gives it away, so version 21 can refuse it, and now does.
