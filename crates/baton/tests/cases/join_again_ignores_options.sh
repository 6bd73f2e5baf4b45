#!/bin/bash
# A node joins with the wrong rack and cores, and `join` is run again with the right ones. It must apply
# them, or refuse as it does for --zone. The control gives the right ones at once.
. "$(dirname "$0")/rigs/cluster.sh"
found; token=$(token n1 --as node); right='--rack r1 --cores 2 --address 10.9.0.11'
must b join "$token" --root "$D/n1" $($TRIGGER && echo '--rack r2 --cores 1 --address 10.9.0.12' || echo "$right")
b join "$(token n1 --as node --again)" --root "$D/n1" $right || exit 0
kept=$(grep -E '^(address|cores|rack) ' n1/etc/baton/node.toml | xargs)
[ "$kept" = 'address = 10.9.0.11 cores = 2 rack = r1' ] || wrong "join $right exited with 0, and the config still has $kept"
