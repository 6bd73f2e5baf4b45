#!/bin/bash
# After a salvage, the remnant is discarded and its node removed. The old volume's other two nodes then return, with its VM.
# It must get a third copy again. `control` keeps the node.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 6 --racks 6 --repair-grace 5
must b volume create db --size 16M; fill "$(attach db)" 1 4M
read -r a c keeper < <(b volume show db --json | jq -r '[.replicas[].node]|join(" ")')
off $a $c; sleep 2; must b volume salvage db --accept-data-loss 2>/dev/null; sleep 8; must b volume discard db
[ "$1" = control ] || { must b node remove $keeper --timeout 30; off $keeper; }
start $a $c
for _ in $(seq 60); do [ "$(b volume show db.v1 --json | jq -r .health)" = healthy ] && exit 0; sleep 1; done
b status | grep -A1 '^warning'; wrong "db.v1 stays on two replicas, though three other nodes have room"
