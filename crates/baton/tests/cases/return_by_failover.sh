#!/bin/bash
# One node is sick for 5 s, and its targets leave. Later another is killed. Its targets should go to the node that
# they have not left.
. "$(dirname "$0")/rigs/cluster.sh"
b bench "$HERE/../return_by_failover.toml" --dir "$D" >said; cat said
back=$(grep -oE '[0-9]+ went back' said); must test -n "$back"
[ "$back" = '0 went back' ] || wrong "of the targets that had left a node, $back to it"
