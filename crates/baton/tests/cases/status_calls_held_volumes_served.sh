#!/bin/bash
# n3 has rebooted and can't reach n1, as in W944. Then n1's drive hangs, so every write is held. `status` must not count
# those volumes as served. Control: n1's drive is well, and they are served.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1
for i in 1 2 3; do U[$i]=$(disk v$i 64M); fill "${U[$i]}" 7 1M; done
off n3; nft -f - <<N || exit 99
table ip t { chain o { type filter hook output priority 0;
  ip saddr $(of n3 .address) ip daddr $(of n1 .address) drop
  ip daddr $(of n3 .address) ip saddr $(of n1 .address) drop
}
}
N
reboot_node n3; sleep 5
$TRIGGER && must curl -sf -X POST "$(of n1 .metrics | sed 's|/metrics||')/faults/disk-delay?ms=600000"
for i in 1 2 3; do WAIT=40 io "${U[$i]}" 'write 2M 4k' >said$i & done; sleep 30; said=$(problems); wait
echo "$said"; cat said?; held=$(grep -l 'no answer' said? | wc -l); served=$(awk '/^volumes/ { print $2 }' <<<"$said")
((held + served <= 3)) || wrong "$held of 3 volumes took no write in 40 s, and status counts $served as served, and none as held"
