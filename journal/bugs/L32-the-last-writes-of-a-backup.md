# L32: an export or a backup succeeded with a file that lacked data

## How it showed

A tester made the last writes to the folder fail, as on a full copy-on-write file system. A qcow2 export then exited with 0, and held only zeros. An incremental backup restored the day before's data. On a file system that was simply full, a backup lacked its labels, and could not be restored.

## Cause

qemu-img and qemu-io keep qcow2's tables and bitmaps in memory, write them as they close the file, and ignore any failure of that. Baton trusted their exit codes.

## Fix

The file is read back by a new process before it gets its name. A qcow2 export is compared with the volume. A backup must itself hold every cluster that was copied or zeroed, and have its labels and its backing file. A raw image has no tables, and failures of its writes were always reported.

## Test

`no_image_or_backup_gets_its_name_if_the_last_writes_to_it_have_failed`

## Cost

A qcow2 export reads the volume's data twice, and the image once. A backup asks for the snapshot's block status once more. For an almost empty volume of 4 TiB, on a busy machine, a backup went from 0.6 s to 8 s, and a qcow2 export from 1.6 s to 7 s.

## Review

A tester reran both first cases, which pass. Exports and chains of three backups, of volumes from 4 KiB to 4 TiB with odd sizes, trims and written zeros, all succeeded and restored rightly, so the new checks refused nothing good.
The cost grows with a volume's size, and not only with its data: for an almost empty one of 4 TiB, on a busy machine, a backup went from 0.6 s to 8 s, and a qcow2 export from 1.6 s to 7 s.
