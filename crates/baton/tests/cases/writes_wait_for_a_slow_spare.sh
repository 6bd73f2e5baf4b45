#!/bin/bash
# One of a volume's nodes is away and another fills. A fourth is empty, but needs half a minute for the rebuild.
# No write may wait for over 10 s. In the control no node is away.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 4 --racks 4 --hosts 1
U=$(disk v 1G); read -r small away _ < <(on v); resize "$small" 128; must within 30 all_healthy
spare=$(printf 'n%s\n' 1 2 3 4 | grep -vxFf <(on v | tr ' ' '\n'))
off "$spare"; $TRIGGER && sed -i '1i emulate = { mib_s = 2 }' "$(config "$spare")"; start "$spare"; must within 30 all_up
$TRIGGER && off "$away"
for ((at = 0; at < 200; at += 4)); do
  said=$(WAIT=10 io "$U" "write -P 1 ${at}M 4M"); [[ $said = wrote* ]] || wrong "the write at $at MiB had $said, beside an empty node"
done
