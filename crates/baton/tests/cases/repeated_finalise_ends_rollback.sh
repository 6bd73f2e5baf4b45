#!/bin/bash
# For a cluster that comes from 0.2.0 ($BATON_OLD here) with a dead node, `upgrade finalise --without NAME` goes to version 20
# and no further, so 0.3.0 can still be put back. A refused call has no effect, and is safe to repeat.
# The first try is refused, since another node has yet to start. Control: it has started.
OLD=19; . "$(dirname "$0")/rigs/cluster.sh"; BATON=$BATON_OLD up --capacity 1G
must "$BATON_OLD" volume create v --size 8M
off c1 n1 n2 n3 h1 h2
anew() { local name; for name; do "$BATON" $(of "$name" '.argv[1:]|join(" ")') >>"$name.log" 2>&1 & disown; done; sleep 3; }
anew c1 n1 h1 h2
[ "${1:-}" = control ] && anew n2
b upgrade finalise --without n3 || { anew n2; b upgrade finalise --without n3; }
[ "$(b upgrade status --json | jq .cluster)" = 20 ] || wrong "the cluster is at version 21, from which there is no way back"
