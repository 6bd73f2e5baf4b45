#!/bin/bash
# move-in is killed during its copy, and the operator aborts the job. The volume that is left is plugged into the guest, read-only,
# and move-in is run again. The guest's disk has never switched, so the definition must keep it. Control: nothing is plugged in.
. "$(dirname "$0")/rigs/guests.sh"
one_libvirt; up --capacity 1G; must counter
cp counter.bin old.img; truncate -s 1M old.img; head -c 31M /dev/urandom >>old.img
start_domain web "$(on_file old.img vda virtio)" "<features><acpi/></features>"; must runs h1 web 30
"$BATON" attachment move-in web --host h1 --bandwidth 1M &>/dev/null & run=$!; disown
must await 30 'virsh dumpxml web | grep -q "<mirror"'; sleep 2; kill -9 $run
must virsh blockjob web vda --abort
if $TRIGGER; then
  b attachment show web --only libvirt | sed "s/dev='vda'/dev='vdb'/; s#</disk>#<readonly/>&#" >look.xml; must virsh attach-device web look.xml --live
fi
b attachment move-in web --host h1; sleep 2; must virsh destroy web; must virsh start web --paused
file=$(virsh qemu-monitor-command web '{"execute": "query-block"}' | jq -r '.return[0].inserted.file')
[ "$file" = "$D/old.img" ] || wrong "the next boot is on a stale, half-copied volume"
