#!/bin/bash
# A detached VM's last backup pushes out no scheduled one. The VM's data goes bad, and it is stopped as Cinder does it:
# one disk, and 3 s later the other. Control: both go in one call.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo; volumes db-root db-data
for it in db-root db-data; do must b attachment connect db $it boot --host h1; done; fill "$(export_of db db-data)" 1 1M
must b backup schedule --all --every 1d --keep-daily 7; worker; must within 30 has_made 1; sleep 2
good=$(b backup list db --json | jq -r '.[0].id'); fill "$(export_of db db-data)" 66 1M
if $TRIGGER; then must b attachment disconnect db-data boot; sleep 3; must b attachment disconnect db-root boot; else must b attachment delete db; fi
must within 30 has_made 2; sleep 8; b backup list db
b backup restore db "$good" --host h1 --prefix r- || wrong "the stop has cost the only backup with the good data"
