#!/bin/bash
# A vhost-user-blk guest's write waits for room on full nodes. `top` and `status` must not show it as
# quick writes that are served. The control's disk is NBD, so its guest is paused.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 100M; writer vm; must b attachment create vm --host h1 vm $($TRIGGER && echo --front-end vhost-user-blk)
fill_nodes; boot vm; sleep 20
used() { b volume show vm --json | jq .used_bytes; }
before=$(used); sleep 6; row=$(b top --json | jq -c '.volumes[]|select(.name == "vm")'); writes=$(b status | grep '^writes' | xargs)
must test "$before" = "$(used)"; $TRIGGER && must grep -q 'too full' <(b why vm)
[ -z "$row" ] || jq -e '.iops == 0 or .write_p99_us > 5000000' <<<"$row" >/dev/null ||
  wrong "no write has ended for over 6 s, but top shows $(jq -r '"\(.iops*10|round/10) IOPS with a p99 of \(.write_p99_us/1000) ms"' <<<"$row"), and status '$writes'"
