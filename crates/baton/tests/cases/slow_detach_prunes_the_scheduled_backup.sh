#!/bin/bash
# A VM's data goes bad, and it is stopped one disk at a time. The first disconnect takes a few seconds, since it waits for
# a departed client's last writes on a slow link. That must push out no scheduled backup. Control: the link is fast.
. "$(dirname "$0")/rigs/cluster.sh"; must ip link set lo mtu 1500 gso_max_size 1500; up --capacity 1G; export BATON_REPOSITORY=$D/repo; volumes db-root; must b volume create db-data --size 64M
for it in db-root db-data; do must b attachment connect db $it boot --host h1; done; uri=$(export_of db db-data); fill "$uri" 1 1M
must b backup schedule --all --every 1d --keep-daily 7; worker; must within 30 has_made 1; sleep 2
good=$(b backup list db --json | jq -r '.[0].id'); fill "$uri" 66 1M
if $TRIGGER; then # What the host sends to nodes gets 1.5 MB/s, as in L920.
  must tc qdisc add dev lo root handle 1: htb; must tc class add dev lo parent 1: classid 1:1 htb rate 12mbit quantum 1514
  must tc filter add dev lo parent 1: protocol ip u32 match ip src "$(of h1 .address)" flowid 1:1
fi
must python3 - "${uri#*socket=}" <<'P'
import socket, struct, sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); s.recv(18, socket.MSG_WAITALL)
s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 7) + b"db-data"); s.recv(10, socket.MSG_WAITALL)
s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 16 << 20) + b"B" * (16 << 20) + struct.pack(">IHHQQI", 0x25609513, 0, 2, 2, 0, 0))
P
must b attachment disconnect db-data boot --retry-for 90
sleep 3; must b attachment disconnect db-root boot; must within 60 has_made 2; sleep 12; b backup list db; cat worker.log
b backup restore db "$good" --host h1 --prefix r- || wrong "the stop has cost the only backup with the good data"
