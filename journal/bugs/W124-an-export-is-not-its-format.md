# W124: an export was not what its name said

A tester of admitted limits found that an exported VHD was larger than its volume, and that a `.gz`, `.xz` or `.ova` was a raw disk. A VMDK named its extent "11".

**Cause.** Export shares its list of formats with import, and so gained four that it had never been tried on. qemu-img rounds a VHD up to whole cylinders,
and names a VMDK's extent after the path that it is given, which here is a descriptor's.

**Fix.** A VHD gets the exact size, and a VMDK its file's name. A name that import takes for an archive is refused. Every format but raw is read back and compared, as qcow2 was.

**Test.** `an_export_is_what_its_name_says_and_comes_back_as_the_same_disk`.

**Cost.** An export to VHD, VHDX, VDI or VMDK reads the volume twice.
