#!/bin/bash
# One of a volume's nodes is away and another fills, while a fourth is empty. Writes must be taken again
# well before the grace time ends. In the control no node is away.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 4 --racks 4 --hosts 1
U=$(disk v 1G); read -r small away _ < <(on v); resize "$small" 128; must within 30 all_healthy
$TRIGGER && off "$away"; began=$SECONDS
for ((at = 0; at < 200; at += 4)); do said=$(WAIT=45 io "$U" "write -P 1 ${at}M 4M"); [[ $said = wrote* ]] || break; done
((at >= 200)) && exit 0
echo "at $((SECONDS - began)) s, after $at MiB: $said; $(fullness)"; problems
takes() { [[ $(WAIT=45 io "$U" "write -P 1 ${at}M 4M") = wrote* ]]; }
within "${WATCH:-100}" takes; code=$?
echo "at $((SECONDS - began)) s: $(fullness)"; b volume show v; b volume history v
((code == 0)) || wrong "writes still get ENOSPC $((SECONDS - began)) s after $away went away, beside an empty node"
echo "writes were taken again $((SECONDS - began)) s after $away went away"
