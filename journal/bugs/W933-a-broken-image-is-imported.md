# W933: a broken image is imported

## Status

Fixed, except for a pipe with no `--size` that breaks at the end of a sector, if its disk states no greater length.

## Who found it

An independent tester.

## How it showed

`volume import` exited with 0 and made a wrong disk from three inputs: a raw image whose pipe broke, an OVA with a sparse member in the POSIX format, and a VHDX without its last 100 bytes.

## Cause

- The end of a pipe was taken for the end of the disk.
- A POSIX sparse member looks like a plain file, but holds a map and then its data. One in GNU's older format was overlooked, so the other disk of two was chosen unasked.
- QEMU rounds a file's length up to a sector, and reads zeros there.

## Fix

- A raw pipe with no `--size` is refused if it ends within a sector, or before the end that its GPT, MBR, ext4 or XFS states (`raw_length.rs`). Requiring `--size` would have broken every script that pipes a whole image.
- A sparse member of either format counts as a disk, and is refused with the way round.
- A VHDX must be whole sectors long.

## What it cost

A piped image that is meant to be shorter than its partition table says needs `--size`. One that ends within a sector must come from a file.

## What is left

A pipe that breaks at the end of a sector brings the same bytes, and the same end, as a whole image of that length. If the disk states no length, the only cure is to refuse every such pipe without `--size`.
The control of `import_of_broken_pipe` is such a pipe, and must import, as it does in 0.4.0.

## Tests

The cases [`import_of_broken_pipe`](../../crates/baton/tests/cases/import_of_broken_pipe.sh), [`sparse_ova_imports_garbage`](../../crates/baton/tests/cases/sparse_ova_imports_garbage.sh) and [`cut_vhdx_is_imported`](../../crates/baton/tests/cases/cut_vhdx_is_imported.sh), and `an_image_is_imported_from_a_pipe_and_one_of_the_wrong_length_leaves_nothing`.

For what is left, `a_pipe_that_breaks_at_the_end_of_a_sector_is_not_imported` is expected to fail.
