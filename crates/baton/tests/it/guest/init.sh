#!/bin/busybox sh
# The guest's only program. Record N is the file N on both disks, and holds `seq N N+1000`.
# Any failure ends this script, at which the kernel panics and QEMU exits.
set -e -o pipefail
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mkdir /sys
mount -t sysfs none /sys
exec >/dev/console 2>&1
for module in /modules/*; do insmod "$module"; done
for disk in vda vdb; do
    mkdir /$disk
    mount -t ext4 -o errors=panic /dev/$disk /$disk
done

if [ -e /check-memory ]; then
    { /check-memory || echo "The memory is wrong"; } &
fi

record() { seq "$1" $(($1 + 1000)); }

n=0
while true; do
    n=$((n + 1))
    for disk in vda vdb; do
        record $n | dd of=/$disk/$n bs=64k iflag=fullblock conv=fsync status=none
        # Past the page cache, an older record that may have been written on another host.
        old=$(((n + 1) / 2))
        found=$(dd if=/$disk/$old bs=64k iflag=direct status=none)
        [ "$found" = "$(record $old)" ] || { echo "record $old of $disk is wrong"; exit 1; }
    done
    disks=$(for disk in vda vdb; do
        read -r sectors </sys/block/$disk/size
        read -r serial </sys/block/$disk/serial || true
        echo "$disk is $serial, of $((sectors / 2048)) MiB"
    done)
    [ "$disks" = "$said" ] || echo "$disks"
    said=$disks
    echo "synced $n."
done
