#!/bin/bash
# A stopped VM gets a last backup of all its disks. Two of db-data's nodes are down for a minute, and its root is on others.
# Meanwhile it is stopped as Cinder does it, one disk at a time. Control: no worker runs between the two calls.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 6; export BATON_REPOSITORY=$D/repo; volumes db-root db-data
for it in db-root db-data; do must b attachment connect db $it boot --host h1; done
for i in $(seq 20); do
  own=$(comm -13 <(on db-root | xargs -n1) <(on db-data | xargs -n1) | head -2); (($(wc -w <<<"$own") == 2)) && break
  must b attachment disconnect db-data boot; must b volume delete db-data; volumes "f$i" db-data; must b attachment connect db db-data boot --host h1
done
must test "$(wc -w <<<"$own")" = 2; fill "$(export_of db db-data)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 1; sleep 1
fill "$(export_of db db-data)" 2 1M; $TRIGGER || SIGNAL=15 off worker; off $own
b attachment disconnect db-data boot # It fails as retryable, but the disk has been set aside.
$TRIGGER && within 50 has_made 2
must b attachment disconnect db-root boot; $TRIGGER && within 40 has_made 3; start $own; sleep 15; $TRIGGER || worker; sleep 20
b backup status; b backup list db
id=$(b backup list db --json | jq -r '.[]|select(tostring|test("\"volume\":\"db-data\""))|.id' | tail -1); must b backup restore db "$id" --host h1 --prefix r-
holds "$(attach r-db-data)" 2 1M || wrong "db-data's last writes are in no backup"
