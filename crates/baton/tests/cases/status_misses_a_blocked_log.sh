#!/bin/bash
# The only controller's log blocks, so it answers every change with 503. `status` must say so.
# The bodies are padded only to reach 4 MiB of audit lines sooner. Control: the log is read.
. "$(dirname "$0")/rigs/cluster.sh"
found; members; SIGNAL=15 off c1; mkfifo log; exec 8<>log; $TRIGGER || { cat <&8 >/dev/null & disown; }
"$BATON" control run --config c1/etc/baton/control.toml 2>log & disown; must within 20 b volume create x --size 4096
for _ in $(seq 90); do curl -so /dev/null --cacert "$BATON_CA" -H "Authorization: Bearer $BATON_TOKEN" -H content-type:application/json \
  -d "{\"name\":\"x\",\"size_bytes\":4096$(printf '%30000s' '')}" "$BATON_API/v1/volumes"; done
b volume create y --size 1M --retry-for 6 >/dev/null && exit 0
! says '^health *ok' || wrong "no change is taken, and status says: $(problems | head -1)"
