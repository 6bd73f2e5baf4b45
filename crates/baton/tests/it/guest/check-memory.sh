#!/bin/busybox sh
# Runs beside `init.sh`, with vhost-user disks. One `dd` reads piece after piece into the same buffer, which
# only the agent writes to, and is nearly always part of the way through passing one on. So a migration that
# is not told of those pages leaves an older piece there. The page cache would not show that: Linux zeroes
# each of its pages before a read, and QEMU sees that for itself.
set -e -o pipefail
sum_piece() { dd bs=256k count=1 iflag=fullblock status=none | md5sum; }
pieces=$(seq 32)
for piece in $pieces; do
    dd if=/dev/urandom of=/piece bs=256k count=1 iflag=fullblock status=none
    sum_piece </piece >/sum-$piece
    cat /piece >>/vda/pieces
done
while true; do
    dd if=/vda/pieces bs=256k iflag=direct status=none | for piece in $pieces; do
        sleep 0.1
        sum_piece | cmp -s - /sum-$piece
        echo "checked $piece."
    done
done
