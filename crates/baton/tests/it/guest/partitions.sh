#!/bin/busybox sh
# The only program of a guest whose tenant writes a partition table. Its host must make no device of a partition.
. /machine.sh
UNPRIVILEGED=yes
crash h1
echo 'devices = true' >>"$(config h1)"
start h1
call() { baton "$@" --dir /cluster --retry-for 120; }
connect() { call attachment connect vm a "$1" --host h1 --device; }
has_none() { block "$a" 0 >/dev/null; refuse grep 'nbd[0-9]*p' /proc/partitions; }
call volume create a --size 64M
a=$(connect first)
echo 00000000830000000008000000400000 | xxd -r -p | dd of="$a" bs=1 seek=446 conv=notrunc,fsync status=none
echo 55aa | xxd -r -p | dd of="$a" bs=1 seek=510 conv=notrunc,fsync status=none

echo "Not as the device is opened"
call attachment delete vm
a=$(connect second)
has_none

echo "Nor once it has grown"
call volume grow a --size 96M
has_grown() { [ "$(blockdev --getsize64 "$a")" = $((96 << 20)) ]; }
wait_until has_grown
has_none
pass
