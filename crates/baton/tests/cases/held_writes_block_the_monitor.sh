#!/bin/bash
# KubeVirt gives a block device io='native'. QEMU then waits in io_submit, monitor and all, once held writes have
# used up the device's tags. The source's libvirt says "migrated" only after the destination's monitor has answered,
# and only that word lifts the hold. A loop device over nbdfuse stands in for /dev/nbdN, and a second, idle disk tells
# the agent whose guest this is. The control has io='threads'. THREAD=1 gives the disk an I/O thread.
. "$(dirname "$0")/rigs/cluster.sh"
ONE="'1'" IO=native; [ "${1:-}" = control ] && IO=threads
uri() { echo "qemu+unix:///session?socket=$D/$1/libvirt/libvirt-sock"; }
for n in 1 2; do
  mkdir -p h$n/libvirt; printf 'stdio_handler = "file"\nsecurity_driver = "none"\nmax_core = 0\n' >h$n/libvirt/qemu.conf
  printf 'host_uuid = "ba701000-0000-4000-8000-00000000000%s"\n' $n >h$n/libvirt/libvirtd.conf
  HOME=$D/h$n XDG_CONFIG_HOME=$D/h$n XDG_CACHE_HOME=$D/h$n XDG_RUNTIME_DIR=$D/h$n unshare --map-root-user --uts \
    sh -c "hostname h$n.invalid; exec unshare --map-user=65534 --map-group=65534 libvirtd" 2>h$n/log & disown
  for _ in $(seq 200); do [ -S h$n/libvirt/libvirt-sock ] && break; sleep .1; done
done
export LIBVIRT_DEFAULT_URI=$(uri h1); up --capacity 1G
must as --32 -o g.o "$HERE/burst.S"; must ld -m elf_i386 -Ttext 0x7c00 -e 0x7c00 --oformat binary -o g.bin g.o
must b volume create v --size 64M; must b volume create idle --size 64M --beside v
b attachment create vm --host h1 v idle --json >from.json; must qemu-img convert -n -f raw -O raw g.bin "$(jq -r .exports.v from.json)"
describe() { # Each loop device ends with its last user.
  mkdir "$1"; nbdfuse -P "$1.pid" "$1/disk" "$(jq -r .exports.v "$1.json")" 2>/dev/null & disown
  for _ in $(seq 100); do [ -s "$1.pid" ] && break; sleep .1; done
  device=$(losetup --find --show --direct-io=on "$1/disk") || exit 99; exec {held}<"$device"; losetup -d "$device"
  cat >"$1.xml" <<END
<domain type='qemu'><name>vm</name><uuid>00000000-0000-4000-8000-000000000001</uuid><memory unit='MiB'>32</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os>${THREAD:+<iothreads>1</iothreads>}<devices><emulator>$(command -v qemu-system-x86_64)</emulator>
<disk type='block' device='disk'><driver name='qemu' type='raw' cache='none' io='$IO' ${THREAD:+iothread=$ONE} error_policy='stop'/><source dev='$device'/>
<target dev='vda' bus='virtio'/><address type='pci' slot='8'/></disk>
<disk type='network' device='disk'><driver name='qemu' type='raw' cache='none'/><source protocol='nbd' name='idle'>
<host transport='unix' socket='$(jq -r '.exports.idle|split("socket=")[1]' "$1.json")'/></source><target dev='vdb' bus='virtio'/></disk>
</devices></domain>
END
}
rounds() { timeout 5 virsh -c "$(uri "$1")" qemu-monitor-command vm --hmp 'xp /1wu 0xa000' 2>/dev/null | awk '/:/{print $2+0}'; }
describe from; must virsh define from.xml; must virsh start vm
for _ in $(seq 100); do [ "$(rounds h1)" -gt 3 ] && break; sleep .2; done; must test "$(rounds h1)" -gt 3
b migration begin m --attachment vm --to h2 --json >to.json; describe to; sleep 1
{ virsh migrate --live --p2p --xml to.xml --migrateuri "unix://$D/in.sock" vm "$(uri h2)" >migrate.log 2>&1; echo $? >migrate.rc; } & disown
for _ in $(seq 300); do [ -s migrate.rc ] && break; sleep .1; done
if [ ! -s migrate.rc ]; then
  seen="the source is $(virsh domstate --reason vm), and the destination's QEMU waits in $(cat "/proc/$(cat h2/libvirt/qemu/run/vm.pid)/wchan")"
  b migration show m; grep -a -o '\] [a-z_]*' "/proc/$(cat h2/libvirt/qemu/run/vm.pid)/stack" | tr -d ']\n'; echo
  must b migration switch m; sleep 3; echo "after a switch by hand, virsh has ended with $(cat migrate.rc)"
fi
before=$(rounds h2); sleep 2; after=$(rounds h2); echo "the guest counts $before, then $after"; virsh -c "$(uri h2)" destroy vm >/dev/null
[ -z "${seen:-}" ] || wrong "30 s into the migration $seen"
[ "$(cat migrate.rc)" = 0 ] || { cat migrate.log; exit 99; }; must test "$after" -gt "$before"
