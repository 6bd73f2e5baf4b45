#!/bin/bash
# An image that has been cut short is refused. This VHDX lacks its last 100 bytes.
# Control: it is whole.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
head -c 8M /dev/urandom >disk.raw; must qemu-img convert -f raw -O vhdx disk.raw disk.vhdx
[ "${1:-}" = control ] || truncate -s -100 disk.vhdx
b volume import v disk.vhdx --host h1 || exit 0
qemu-img compare -f raw -F raw disk.raw "$(attach v)" || wrong "the import has exited with 0, and the volume is not the disk"
