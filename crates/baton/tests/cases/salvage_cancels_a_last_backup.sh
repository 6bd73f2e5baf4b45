#!/bin/bash
# A stopped VM's last backup waits for db-data, two of whose nodes are lost. Its root is on others. db-data is then salvaged.
# MODE=slow stops the VM one disk at a time, and MODE=whole in one call. Control: the nodes come back instead.
MODE=${MODE:-slow}
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 6; export BATON_REPOSITORY=$D/repo; volumes db-root db-data
for i in $(seq 20); do
  own=$(comm -13 <(on db-root | xargs -n1) <(on db-data | xargs -n1) | head -2); (($(wc -w <<<"$own") == 2)) && break
  must b volume delete db-data; volumes "f$i" db-data
done
for it in db-root db-data; do must b attachment connect db $it boot --host h1; done
must test "$(wc -w <<<"$own")" = 2; fill "$(export_of db db-data)" 1 1M; fill "$(export_of db db-root)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 1; sleep 3
fill "$(export_of db db-data)" 2 1M; fill "$(export_of db db-root)" 2 1M; SIGNAL=15 off worker
case $MODE in
slow) b attachment disconnect db-data boot; sleep 3; b attachment disconnect db-root boot; sleep 3; off $own ;;
whole) must b attachment delete db; sleep 3; off $own ;;
esac
worker; sleep 25; b backup status; problems
if $TRIGGER; then must b volume salvage db-data --accept-data-loss --retry-for 60; else start $own; fi
sleep 40; b backup status; b backup list db; problems
must b backup restore db --host h1 --prefix r-
holds "$(attach r-db-root)" 2 1M || wrong "db-root's last writes are in no backup"
b volume show r-db-data >/dev/null || wrong "the restore lacks db-data, and says nothing"
holds "$(attach r-db-data)" 2 1M || wrong "db-data's last writes are in no backup"
