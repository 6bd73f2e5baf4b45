#!/bin/bash
# One node is between 88% and 92% full when a volume is reverted. The revert must end, as it does
# beside a node that is quite full (the control).
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; resize n3 200
U=$(disk v 64M); fill "$U" 1 16M; must b snapshot create s1 v; fill "$U" 2 16M; must b snapshot create s2 v; must b attachment delete v
H=$(disk hog); $TRIGGER && fill "$H" 3 147M || fill "$H" 3 170M; sleep 5; fullness
must b volume revert v --to s1; t=$SECONDS
is_done() { b volume show v --json | jq -e '.filling|not'; }
within 60 is_done; code=$?; echo "after $((SECONDS - t)) s:"; problems; fullness
must b attachment create v --host h1 v; must holds "$(export_of v v)" 1 16M
((code == 0)) || wrong "the revert had not ended after $((SECONDS - t)) s"
