#!/bin/bash
# Three controllers use the packaged etcd. One bit rots in a volume's row in c2's member, and c2 meets it.
# `status` or a log must name that member, so that it gets replaced. Control: nothing rots.
. "$(dirname "$0")/rigs/cluster.sh"
ip link add lan type bridge; for i in 1 11 12 13 21; do ip addr add 10.9.0.$i/24 dev lan; done; ip link set lan up
for n in 2 3; do # etcd checks its peers' addresses.
  unshare --net sleep 999 & echo $! >c$n.net; disown; sleep .5; must ip link add v$n type veth peer name eth0 netns "$(cat c$n.net)"; ip link set v$n master lan up
  must nsenter -n -t "$(cat c$n.net)" sh -c "ip link set lo up; ip addr add 10.9.0.$n/24 dev eth0; ip link set eth0 up"
done
run() { nsenter -n -t "$(cat "$1.net" 2>/dev/null || echo $$)" "$BATON" "$2" run --config "$1/etc/baton/$2.toml" &>>"$1.log" & echo $! >"$1.pid"; disown; }
member() { (set -a; . "$1/etc/default/etcd"; exec nsenter -n -t "$(cat "$1.net" 2>/dev/null || echo $$)" etcd &>>"$1.etcd.log") & echo $! >"$1.etcd.pid"; disown; }
must b init c1 --address 10.9.0.1 --root "$D/c1" --etcd; member c1; run c1 control
export BATON_API=https://10.9.0.1:7400 BATON_CA=$D/c1/var/lib/baton/credentials/control/ca.pem
BATON_TOKEN=$(sed -n 's/^admin = "\(.*\)"/\1/p' c1/etc/baton/control.toml); export BATON_TOKEN; must within 40 b node list
at() { local n=$1; shift; b "$@" --api https://10.9.0.$n:7400; }
for n in 2 3; do must b join "$(token c$n --as control)" --root "$D/c$n" --address 10.9.0.$n; member c$n; run c$n control; within 40 at $n node list || { at $n node list; tail -n4 c$n.log c$n.etcd.log; exit 99; }; done
members; volumes keep scratch; grep '^etcd =' c?/etc/baton/control.toml
SIGNAL=15 PAUSE=8 off c2.etcd; file=c2/var/lib/etcd/baton/member/snap/db
places=$(grep -obUaP '\{"name":"scratch","id":\K\d' $file | cut -d: -f1); must test -n "$places"
$TRIGGER && for it in $places; do flip $file "$it"; done
member c2; sleep 5; off c2; run c2 control; must within 40 at 2 node list
at 2 volume list; must at 2 volume show scratch; sleep 10
for n in 1 2 3; do at $n status | sed '/^NAME  *RACK/,$d' >>said; done; grep -E '^(health|warning|critical)' said
must at 2 attachment create vm --host h1 scratch keep; sleep 3; off c2; run c2 control; must within 40 at 2 node list
echo "After its restart, c2 lists:"; at 2 attachment list
! $TRIGGER || grep -i 'damaged' said c?.log || wrong "c2 has met the damage, and nothing names its member"
