#!/bin/bash
# A node reboots, and can't reach one of its two peers. Those two serve on, and `status` must not say that I/O is held,
# nor offer a loss of data. `control` restarts only the process.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
must b volume create v --size 64M; U=$(attach v); fill "$U" 7 1M
off n3; nft -f - <<N || exit 99
table ip t { chain o { type filter hook output priority 0;
  ip saddr $(of n3 .address) ip daddr $(of n1 .address) drop
  ip daddr $(of n3 .address) ip saddr $(of n1 .address) drop
}
}
N
if [ "$1" = control ]; then start n3; else reboot_node n3; fi
sleep 12; WAIT=2 fill "$U" 8 1M; said=$(b status); fill "$U" 9 1M
grep -A1 '^critical\|^volumes' <<<"$said"
[[ $said != *"I/O held"* && $said != *"I/O is held"* && $said != *accept-data-loss* ]] || wrong "writes are served, yet status says that they are held, and offers --accept-data-loss"
