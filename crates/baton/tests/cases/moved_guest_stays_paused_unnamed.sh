#!/bin/bash
# `status` names a guest that ENOSPC has paused, and `host resume` resumes it. Here that guest is
# migrated first, as by an evacuation.
. "$(dirname "$0")/rigs/guests.sh"
libvirt h1; libvirt h2; up --capacity 256M; off h1 h2; start h1 h2; must counter
seed vm; must b attachment create vm --host h1 vm
domain vm "$(b attachment show vm --only libvirt)" >vm.xml; must v h1 define vm.xml; must v h1 start vm; must runs h1 vm
must b volume create filler --size 1G; filler=$(b attachment create filler --host h1 filler --json | jq -r '.exports[]')
must v h1 suspend vm
must qemu-io -f raw -c 'discard 0 64M' "$(b attachment show vm --json | jq -r '.exports[]')"
{ for i in $(seq 0 69); do echo "write -P 1 $((i * 4))M 4M"; done; for i in $(seq 300 420); do echo "write -P 1 ${i}M 64k"; done; } | timeout 100 qemu-io -f raw "$filler" >fill.log 2>&1
must grep -q 'No space' fill.log
must v h1 resume vm; must await 20 '[ "$(v h1 domstate --reason vm)" = "paused (I/O error)" ]'
must await 15 'b status | grep -q "host resume"'; host=h1
if [ "${1:-}" != control ]; then must move vm h1 h2; host=h2; fi
must qemu-io -f raw -c 'discard 0 1G' "$filler"; sleep 12
echo "the guest is $(v $host domstate --reason vm) on $host; QEMU says $(v $host qemu-monitor-command vm --hmp 'info status')"
b status >status.txt; echo "status exits with $?:"; sed 's/^/  /' status.txt
b host resume h1 h2 --connect "qemu+unix:///system?socket=$D/{host}.libvirt/libvirt-sock"; echo "host resume exits with $?"
runs $host vm || wrong "host resume has left a guest paused that ENOSPC had paused"
grep -q 'host resume' status.txt || wrong "status does not name a guest that ENOSPC has paused"
