#!/bin/bash
# A VM with twelve memory modules that runs by NBD must run by vhost-user-blk too, and take as many while it runs.
# The control has four.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
COUNT=12; [ "${1:-}" = control ] && COUNT=4
must b volume create v --size 64M; must attach v
vm() { timeout 40 qemu-system-x86_64 -accel tcg -m 256M,slots=16,maxmem=8G -nodefaults -display none -monitor stdio \
  -object memory-backend-memfd,id=ram,size=256M,share=on -machine q35,memory-backend=ram "$@" $(b attachment show v --only qemu) 2>&1; }
module() { echo "$1 memory-backend-memfd,id=m$3,size=128M,share=on"; echo "$2 pc-dimm,id=d$3,memdev=m$3"; }
plugged() { { sleep 2; for i in $(seq $COUNT); do module object_add device_add "$i"; done; echo info memory-devices; echo quit; } | vm >hot.log; grep -c '^Memory device' hot.log; }
started() { printf 'info memory-devices\nquit\n' | vm $(for i in $(seq $COUNT); do module -object -device "$i"; done) >cold.log; grep -c '^Memory device' cold.log; }
must test "$(plugged) $(started)" = "$COUNT $COUNT"
must b attachment delete v; must b attachment create v --host h1 --front-end vhost-user-blk v
hot=$(plugged) cold=$(started); grep -a -h -i 'slot.*\(left\|limit\)\|memslot' hot.log cold.log | sort -u
[ "$hot $cold" = "$COUNT $COUNT" ] || wrong "of $COUNT modules, $hot could be plugged in, and a VM started with $cold"
