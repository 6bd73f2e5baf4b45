#!/bin/bash
# A controller that is cut off from the nodes confirms some calls. Its machine is then restored from a copy
# that was made just before them. Either those calls must still hold, or the catalog must be known to be old.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 200M --nodes 4 --racks 4; export BATON_REPOSITORY=$D/repo
U=$(disk v); must b volume create spare --size 1G; must b node drain n1; sleep 2
if $TRIGGER; then
  c=$(of c1 .address) nodes=$(jq -r '[.processes[]|select(.role=="node").address]|join(",")' c/cluster.json)
  must nft "add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ip saddr $c ip daddr { $nodes } drop; add rule ip t in ip daddr $c ip saddr { $nodes } drop"
  sleep 8
fi
SIGNAL=STOP off c1; mkdir copy; cp -a c/c1 copy/data; cp -a c/credentials/c1 copy/credentials; SIGNAL=CONT off c1
try() { local t=$SECONDS; timeout 14 "$BATON" "$@" --retry-for 0 &>said; local code=$?; echo "exit $code in $((SECONDS - t)) s: $* $( ((code)) && head -1 said | cut -c-110)"; }
if [ -n "${MORE:-}" ]; then
  try invite h9 --as host; try volume limit v --iops 100; try volume grow spare --size 2G; try volume delete spare; try volume create new --size 1G
  try snapshot create s v; try backup schedule --all --every 1d; try attachment delete v; try cert revoke host h2
  try node drain n2
fi
b host maintenance h1 on --retry-for 0 && api POST nodes/n1/undrain && api POST nodes/n4/remove || exit 0
b node list
# A machine that has gone sends nothing more on its old connections.
ports=$(ss -Htn src "$(of c1 .address):7401" | awk '{ sub(/.*:/, "", $5); print $5 }' | sort -u | paste -sd,)
$TRIGGER && [ -n "$ports" ] && must nft "add table ip u; add chain ip u in { type filter hook input priority 0; }; add rule ip u in tcp sport 7401 tcp dport { $ports } drop"
off c1; rm -rf c/c1 c/credentials/c1; cp -a copy/data c/c1; cp -a copy/credentials c/credentials/c1
$TRIGGER && nft delete table ip t
# A new IPC namespace is a reboot.
unshare --ipc $(of c1 '.argv|join(" ")') &>>c1.log & disown
sleep 15; problems | tee said
grep -q 'catalog rebuild' said && exit 0
b node list; b host list | tee said; grep -w h1 said | grep -q maintenance && exit 0
wrong "three confirmed calls are undone, and the older catalog passes for current"
