#!/bin/bash
# A disk moves from db to web. web's follower is killed as it begins to rename db's copy. Run again, it must go on.
# Control: it is not killed.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; second; export BATON_REPOSITORY=$D/repo; volumes db-root web-root spare
must b attachment create db --host h1 db-root spare; must b attachment create web --host h1 web-root; fill "$(export_of db spare)" 1 1M
for vm in db web; do must b backup create $vm --host h1; done; must o standby follow --all --host h1 --once
must b attachment remove-disk db spare --force; must b attachment add-disk web spare; must b backup create web --host h1; must b backup create db --host h1
python3 - "$(jq -r .api o/cluster.json)" <<'P' &
import socket, sys, threading
host, port = sys.argv[1][7:].split(":"); s = socket.create_server(("127.0.0.1", 7999))
def pump(a, b):
    while d := a.recv(65536):
        if d.startswith(b"POST /v1/snapshots"): open("held", "w").close(); return
        b.sendall(d)
while True:
    a, _ = s.accept(); b = socket.create_connection((host, int(port)))
    for it in (a, b), (b, a): threading.Thread(target=pump, args=it).start()
P
disown; must await 20 "ss -ltnH sport = :7999 | grep -q ."
if $TRIGGER; then
  BATON_API=http://127.0.0.1:7999 BATON_TOKEN=$(jq -r .token o/cluster.json) "$BATON" standby follow web --host h1 --once & it=$!
  must await 30 'test -e held'; kill -9 $it
fi
o standby follow --all --host h1 --once; o standby follow --all --host h1 --once && exit 0
o volume list; o standby promote db; wrong "web's standby applies no backup any more, and blames a volume of the cluster's own"
