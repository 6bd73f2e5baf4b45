# W205: a VDI that was cut short was imported

A tester of [W123](W123-a-cut-qcow2-is-imported.md)'s fix found it, with a disk whose short last block had been written before the others.

**Cause.** The check of the file's length assumed that the disk's last block ends the file.

**Fix.** It looks that block up in the block map. That costs one read.

**Test.** `a_vdi_is_refused_if_it_is_cut_in_whichever_block_ends_the_file`.
