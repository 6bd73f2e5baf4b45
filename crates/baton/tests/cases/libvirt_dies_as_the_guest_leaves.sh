#!/bin/bash
# With the hook, a guest's held writes go though libvirt has restarted and forgotten it. Here the source's libvirt
# is killed as it ends the QEMU that has sent its guest away, and starts again at once.
. "$(dirname "$0")/rigs/guests.sh"
mkdir -p h1.libvirt/hooks/qemu.d; must install "$(dirname "$SCRIPT")/libvirt-hook" h1.libvirt/hooks/qemu.d/baton
sed -i "s#exec baton#exec $BATON#" h1.libvirt/hooks/qemu.d/baton
libvirt h1; libvirt h2; up --capacity 1G; off h1 h2; start h1 h2; must counter; seed vm; must b attachment create vm --host h1 vm
domain vm "$(b attachment show vm --only libvirt)" >vm.xml; must v h1 define vm.xml; must v h1 start vm; must runs h1 vm
old=$(b attachment show vm --json | jq -r '.exports[]'); new=$(b migration begin m --attachment vm --to h2 --json | jq -r '.exports[]')
v h1 dumpxml --migratable vm | sed "s#${old#*socket=}#${new#*socket=}#" >new.xml; sleep .5
log=h1.libvirt/log/libvirt/qemu/vm.log daemon=$(cat h1.libvirt/pid)
[ "${1:-}" = control ] || { (for _ in $(seq 9000); do grep -q reason=migrated $log && exec kill -9 "$daemon"; done) & }
v h1 migrate vm "$(uri h2)" --live --xml new.xml --migrateuri "unix://$D/incoming" >/dev/null 2>&1
must await 20 'v h1 list >/dev/null 2>&1'; must test "$(v h2 domstate vm)" = running
runs h2 vm 30 && { echo "the guest writes at its destination"; exit 0; }
echo "the source says $(v h1 domstate --reason vm), and its log:"; grep 'shutting down' $log
wrong "the guest's write is still held 30 s after it has left, though libvirt had logged that"
