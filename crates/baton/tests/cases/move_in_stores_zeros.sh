#!/bin/bash
# A guest's disk is thick, as on LVM: 4 MiB of data, and then zeros. `move-in` should store no more of it
# than `volume import` does. The control's zeros are a hole.
. "$(dirname "$0")/rigs/guests.sh"
one_libvirt; up --capacity 500M; head -c 4M /dev/urandom >old.raw
if $TRIGGER; then head -c 252M /dev/zero >>old.raw; else truncate -s 256M old.raw; fi
must b volume import imported old.raw --host h1; start_domain web "$(on_file old.raw vda virtio)"
must b attachment move-in web --host h1; sleep 3
mib() { b volume show "$1" --json | jq '.occupied_bytes / 1048576 | floor'; }
(($(mib web-vda) < 16)) || wrong "each replica takes $(mib web-vda) MiB after move-in, and $(mib imported) MiB after an import of the same disk"
