#!/bin/bash
# An import gives the bytes of the disk in an OVA, or is refused.
# This OVA has its raw disk as a sparse member in the POSIX format, as `tar --sparse --format=posix` and bsdtar write it.
# Control: the member is not sparse.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export TMPDIR=$D
truncate -s 64M disk.img; must qemu-io -f raw -c 'write -P 7 0 1M' -c 'write -P 8 40M 1M' disk.img; echo '<Envelope/>' >vm.ovf
sparse=--sparse; [ "${1:-}" = control ] && sparse=
must tar $sparse --format=posix -cf vm.ova vm.ovf disk.img
b volume import v vm.ova --host h1 || exit 0
qemu-img compare -f raw -F raw disk.img "$(attach v)" || wrong "the import has exited with 0, and the volume is not the disk"
