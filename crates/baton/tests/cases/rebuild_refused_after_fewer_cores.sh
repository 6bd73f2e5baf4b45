#!/bin/bash
# A node's `cores` was lowered, as the guide says. Its next restart, which drops the surplus shard, is a power cut that also loses the catalog.
# With every node up and sound, `catalog rebuild` must succeed. `control` leaves `cores` alone.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --cores-per-node 2
for v in a b c d; do must b volume create $v --size 64M; fill "$(attach $v)" 7 1M; done
SIGNAL=TERM off n1; sleep 1; [ "$1" = control ] || sed -i 's/^cores = 2/cores = 1/' c/config/n1.toml; start n1
sleep 12; must test "$(b status --json | jq -r .health)" = ok
off c1 n1 n2 n3; find "$(of c1 .data)" -mindepth 1 -delete; reboot_node n1 n2 n3; start c1; sleep 5
b catalog rebuild --retry-for 40 >/dev/null && exit 0
SIGNAL=TERM off n1; sleep 2; sed -i 's/^cores = 1/cores = 2/' c/config/n1.toml; start n1; sleep 3
b catalog rebuild >/dev/null && echo "(it works once the old number of cores is put back)"
wrong "the rebuild is refused with every node up, and its advice is to expel a sound node"
