# W35: a backup that had been written to, and an image that was cut short, were taken for whole

## How it showed

A tester booted a guest from a backup, as the guide said one could. Later backups built on it, and every restore had that guest's blocks. A qcow2 export whose copy was cut short was imported with zeros for the rest.

## Cause

The labels were bitmaps that recorded nothing. qemu-img reads zeros beyond the end of a file.

## Fix

The labels record writes, and a file whose label is marked or in use is refused. Import runs `qemu-img check` on each qcow2 file first. That misses a cut within the last 64 KiB, and a raw image has no way to show one.

## Test

`a_backup_that_has_been_written_to_and_an_image_that_is_cut_short_are_refused`

## Cost

Import reads each file's tables once more. A chain is refused after one of its files has been booted without `-snapshot`.

## Review

A tester reran the booted backup, the image that was cut short and the control, and all pass. By reading, `qemu-img resize` of a backup marks no label. That was not run.
