# W124: an export was not what its name said

A tester of admitted limits found that an exported VHD was larger than its volume, and that a `.gz`, `.xz` or `.ova` was a raw disk. A VMDK named its extent "11".

**Cause.** Export shares its list of formats with import, and so gained four that it had never been tried on. qemu-img rounds a VHD up to whole cylinders,
and names a VMDK's extent after the path that it is given, which here is a descriptor's.

**Fix.** A VHD gets the exact size, and a VMDK its file's name. A name that import takes for an archive is refused.

**Test.** `an_export_is_what_its_name_says_and_comes_back_as_the_same_disk`.

**Cost.** None. At first every format was also read back, which a tester found to take 23 s for an empty VMDK of 20 GiB. Only qcow2 needs that.

## What a tester of the fix found

Five formats at three odd sizes came back exactly.
