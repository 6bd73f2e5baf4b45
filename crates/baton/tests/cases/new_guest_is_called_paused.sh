#!/bin/bash
# A QEMU starts within 20 s of its agent, as after a host's reboot. Its guest runs, and has not yet read its NVMe disk.
# `status` must not call it paused by an I/O error. Control: it starts 22 s after the agent.
. "$(dirname "$0")/rigs/guests.sh"; up --capacity 500M --hosts 1
must b volume create vm --size 8M; must b attachment create vm --host h1 vm
off h1; start h1; if $TRIGGER; then sleep 2; else sleep 22; fi
MEMORY=32M qemu vm $(b attachment show vm --only qemu | grep -o -- '-blockdev [^ ]*') -device nvme,drive=vda,serial=x \
  -boot strict=on -kernel "${KERNEL:-${XDG_CACHE_HOME:-$HOME/.cache}/baton/guest-kernel}/vmlinuz"
sleep 25; must is vm running; problems | tail -3
says 'paused by an I/O error' && wrong "the guest runs, and has had no error"
exit 0
