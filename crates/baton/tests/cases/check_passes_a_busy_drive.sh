#!/bin/bash
# A node's config names the drive of another node, which is running. `node check` must refuse it, as a start
# does, and as it does itself while that other node is stopped (the control).
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 200M --hosts 1
off n1; $TRIGGER || off n2
theirs=$(of n2 '.drives[0]'); sed -i '/^drives = /d' "$(config n1)"; sed -i "1i drives = [\"$theirs\"]" "$(config n1)"
b node check --config "$(config n1)"; checked=$?
timeout 10 "$BATON" node run --config "$(config n1)" 2>&1 | tail -1; echo "a start: exit ${PIPESTATUS[0]}"
$TRIGGER || { start n2; sleep 2; }
token=$(b invite n9 --as node 2>/dev/null | awk '/^baton join/ { print $3 }')
b join "$token" --root "$D/n9" --address 127.0.0.9 --rack r9 --drives "$theirs" 2>&1 | head -3; echo "a join with that drive: exit ${PIPESTATUS[0]}"
((checked)) || wrong "node check passes a drive that another node holds"
