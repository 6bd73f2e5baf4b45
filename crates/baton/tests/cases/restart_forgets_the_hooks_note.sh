#!/bin/bash
# A restart of the agent misses no departure. Here the source has no connection to libvirt and relies on the hook.
# Its agent is restarted in order after the guest has left, and before that first writes at its destination.
. "$(dirname "$0")/rigs/guests.sh"
mkdir -p h1.libvirt/hooks/qemu.d; must install "$(dirname "$SCRIPT")/libvirt-hook" h1.libvirt/hooks/qemu.d/baton
sed -i "s#exec baton#exec $BATON#" h1.libvirt/hooks/qemu.d/baton
libvirt h1; libvirt h2; up --capacity 1G; must counter; seed vm; must b attachment create vm --host h1 vm
domain vm "$(b attachment show vm --only libvirt)" >vm.xml; must v h1 define vm.xml; must v h1 start vm; must runs h1 vm
old=$(b attachment show vm --json | jq -r '.exports[]'); new=$(b migration begin m --attachment vm --to h2 --json | jq -r '.exports[]')
v h1 dumpxml --migratable vm | sed "s#${old#*socket=}#${new#*socket=}#" >new.xml; sleep .5
must v h1 migrate vm "$(uri h2)" --live --suspend --xml new.xml --migrateuri "unix://$D/incoming"
must test -n "$(ls c/h1/sockets/departures)"
[ "${1:-}" = control ] || must b host restart --config "$(config h1)"
must v h2 resume vm
runs h2 vm 30 || wrong "the guest's write is still held 30 s after it has left, though the hook had noted that"
