# W123: a qcow2 image that was cut short was imported

A tester of backups cut 60 KiB off an exported image. It imported, with zeros for its end.

**Cause.** The import relied on `qemu-img check`, which overlooks a cut within the last cluster.

**Fix.** Baton walks the tables itself, and requires every table and all data to lie within the file.
A whole file may end in the middle of its last compressed sector, and deflate has no checksum, so such a cluster is unpacked to tell.

**Tests.** `an_image_of_any_format_and_size_is_imported_exactly_or_refused_wherever_it_is_cut`, which is seeded, and `an_image_that_ends_with_its_last_compressed_byte_is_whole`.

**Cost.** The tables are read once more: 64 KiB for each 512 MiB of data. `flate2` is a new dependency.

## What a tester of the fix found

Twelve variants, each cut at seven lengths, were refused or exact. One layout of VDI was neither (W205).
