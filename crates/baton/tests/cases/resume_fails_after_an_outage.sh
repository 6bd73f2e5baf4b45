#!/bin/bash
# An agent is down for 32 s under a libvirt guest, which pauses. Once the agent is back, `host resume` must
# resume it, and `status` must not blame room. The control's agent is down for a moment only,
# and its holder is killed too, or the guest would not be paused at all.
. "$(dirname "$0")/rigs/guests.sh"
one_libvirt; up --capacity 1G; writer vm; must b attachment create vm --host h1 vm
start_domain vm "$(b attachment show vm --only libvirt)"
is_writing() { (($(b volume show vm --json | jq .used_bytes) > 50000)); }; must within 60 is_writing
PAUSE=$($TRIGGER && echo 32 || echo .3) off h1
$TRIGGER || kill -9 "$(ps -eo pid,args | awk '/[h]ost holder/ { print $1 }')"
start h1
must within 30 says 'paused by an I/O error: vm'; advice=$(problems | grep -A1 'paused by' | tail -1 | cut -d, -f1 | xargs)
b host resume h1 --connect "$LIBVIRT_DEFAULT_URI" && exit 0
why=$(b why vm | head -1); since=$SECONDS; within 40 b host resume h1 --connect "$LIBVIRT_DEFAULT_URI"
wrong "host resume failed on a healthy cluster, and worked $((SECONDS - since)) s later. Status had said '$advice', and why '$why'"
