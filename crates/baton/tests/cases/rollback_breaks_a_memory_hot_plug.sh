#!/bin/bash
# A cluster of 0.4.0. h1 is upgraded, a vhost-user-blk guest starts there, and h1 is rolled back by a reload.
# The guest is then paused, reset, and given a memory module. Control: the guest starts before the upgrade.
OLD=21; . "$(dirname "$0")/rigs/guests.sh"
NEW=$BATON; cp "$BATON_OLD" baton; BATON=$D/baton
swap() { cp "$1" next; mv next baton; must b host restart --config "$(config h1)"; sleep 1; }
up --capacity 500M --hosts 1; must counter; seed root; must b attachment create vm --host h1 --front-end vhost-user-blk root
go() { qemu-system-x86_64 -accel tcg -nodefaults -display none -m 256M,slots=4,maxmem=2G -object memory-backend-memfd,id=ram,size=256M,share=on \
  -machine memory-backend=ram -qmp "unix:$D/vm.qmp,server=on,wait=off" $(b attachment show vm --only qemu) >vm.log 2>&1 & echo $! >vm.pid; disown
  must await 20 "qmp vm.qmp query-status >/dev/null 2>&1"; must await 60 '(($(counted vm) > 10))'; }
$TRIGGER || go; swap "$NEW"; ! $TRIGGER || go; swap "$BATON_OLD"
on() { sleep 2; local n; n=$(counted vm 2>/dev/null); await 20 '(($(counted vm 2>/dev/null) > n + 5))' 2>/dev/null && { echo "$1: it goes on; $(wc -l <vm.log) lines"; return; }
  kill -0 "$(cat vm.pid)"; tail -n 8 vm.log; grep -h WARN c/logs/h1.log | tail -n 3; wrong "$1: no write for 20 s"; }
hmp() { timeout 20 python3 "$HERE/qmp.py" vm.qmp human-monitor-command "{\"command-line\": \"$1\"}"; }
on "rolled back"
for step in pause module reset; do case $step in
  pause) hmp stop; hmp cont;; reset) hmp system_reset; sleep 2;;
  module) hmp "object_add memory-backend-memfd,id=m,size=128M,share=on"; hmp "device_add pc-dimm,id=d,memdev=m";;
esac; on $step; done; cat vm.log;  grep -h WARN c/logs/h1.log | tail -n 3
! grep -q "is not supported" c/logs/h1.log || wrong "the agent closed the guest's connection"
