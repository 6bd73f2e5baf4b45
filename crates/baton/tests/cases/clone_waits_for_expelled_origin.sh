#!/bin/bash
# A clone has not filled when its source's three nodes die and are revoked. A read must then get EIO,
# since waiting can't help. In the control they live.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 300M --nodes 6 --racks 3 --hosts 1
fill "$(disk base 32M)" 7 32M; must b attachment delete base; must b snapshot create s base; sources=$(on base)
for i in $(seq 40); do must b volume create o$i --size 1M; [ -z "$(comm -12 <(on base | tr ' ' '\n') <(on o$i | tr ' ' '\n'))" ] && break; done
addresses() { for name; do of "$name" .address; done | paste -sd,; }
here=$(addresses $sources) there=$(addresses $(on o$i))
must nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip saddr { $here } ip daddr { $there } drop; add rule ip t in ip daddr { $here } ip saddr { $there } drop"
must b volume create clone --from s --beside o$i; must test "$(on clone)" = "$(on o$i)"
U=$(attach=$(b attachment create clone --host h1 clone --json); jq -r '.exports[]' <<<"$attach")
$TRIGGER && { off $sources; sleep 5; }; nft delete table ip t
# The first gets 503 until the second has been made.
$TRIGGER && for node in $sources; do b cert revoke node $node --accept-data-loss --retry-for 0 2>/dev/null; done
$TRIGGER && for node in $sources; do must b cert revoke node $node --accept-data-loss; done
said=$(WAIT=70 io "$U" 'read 8M 4k'); echo "$said"; [[ $said = "no answer"* ]] || exit 0
problems; b volume write-off clone --fill --accept-data-loss; echo "after the write-off: $(io "$U" 'read 8M 4k')"
wrong "a read of the clone had $said, though all of its source's nodes were revoked"
