#!/bin/bash
# A client writes 16 MiB, and disconnects in order. Its host's uplink carries 12 Mbit/s. While the detach waits for those writes,
# the agent pauses for a second. They must land, or else the history and the command line must warn. Control: it doesn't pause.
. "$(dirname "$0")/rigs/cluster.sh"; must ip link set lo mtu 1500 gso_max_size 1500; up --capacity 1G; must b volume create v --size 64M
must b attachment connect db v boot --host h1; uri=$(export_of db v)
must tc qdisc add dev lo root handle 1: htb; must tc class add dev lo parent 1: classid 1:1 htb rate "${RATE:-12mbit}" quantum 1514
must tc qdisc add dev lo parent 1:1 bfifo limit "${QUEUE:-1500000}" # 1000 packets, as Linux's default has.
must tc filter add dev lo parent 1: protocol ip u32 match ip src "$(of h1 .address)" flowid 1:1
must python3 - "${uri#*socket=}" <<'P'
import socket, struct, sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); s.recv(18, socket.MSG_WAITALL)
s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 1) + b"v"); s.recv(10, socket.MSG_WAITALL)
s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 16 << 20) + b"B" * (16 << 20))
s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 2, 0, 0)) # NBD_CMD_DISC
P
$TRIGGER && { sleep 3; SIGNAL=STOP off h1; SIGNAL=CONT off h1; } &
began=$SECONDS; must b attachment disconnect v boot --retry-for 90; echo "The detach took $((SECONDS - began)) s."
tc qdisc del dev lo root 2>/dev/null; b volume history v; b volume list
holds "$(b attachment create check --host h2 v --json | jq -r '.exports[]')" 66 16M && exit 0
b volume history v | grep -q 'may be lost' && exit 0
wrong "the detach dropped a live agent's last writes while they were landing, and nothing says so"
