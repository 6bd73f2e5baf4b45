# K1: `volume import` copied the host's files, or another VM's disk, into a volume

## How it showed

A guest wrote a qcow2 header to its disk, which was exported and imported: the copy held the admin token. An image imported with `--format qcow2` became another VM's live disk.

The review that made the list found it.

## Cause

Import probed the format, and qemu-img opens whatever a header names as its backing file or data file.

## Fix

- The format comes from `--format` or the file's name. With neither, the image is raw, and is refused if it begins like another format.
- `chain.rs` reads each header before qemu-img sees the image. It refuses a data file. A backing file must have the name that the image's label gives, be a plain
  file in the same folder, be qcow2, and bear the matching label. `backup --since` checks its base in the same way.
- The folder is held open, and the chain is read again after the copy. If a file has changed, the volume is deleted. A change through a mapping leaves no trace,
  so a qcow2 image that another user can write to is refused.
- Images and backups are made with mode 0600, as new files, and so never through a link.

Labels are not secret. An image that is put in a folder of backups can build on one of them, if its maker knows that snapshot's name and time.

## Tests

All of `hostile/images.rs`, and `an_image_that_is_swapped_after_it_was_checked_makes_no_volume`. `backups.rs` shows that chains still restore.

## Cost

A qcow2 image with another ending needs `--format`. An overlay that is not a backup must be flattened first, as must a chain whose earlier files were renamed or are links. Another user's qcow2 image, or one on a device, must be copied first, even by root. Other users can no longer read images and backups.

## Review

`chain.rs` was read beside qcow2's specification, and no header gets past it. **The second reading could be beaten.** An image's owner who had mapped it swapped its header, and put it back,
with no change to its ctime. The import exited with 0, and the volume held a file of the host's.

That is mended: import refuses a qcow2 image, or a backup under it, that is a device or that anyone but the importer and root can write to
(`a_qcow2_image_that_another_user_can_write_to_is_refused`). The attack was run again, and is refused. The reviewer wrote that mend, and nobody else has checked it.
