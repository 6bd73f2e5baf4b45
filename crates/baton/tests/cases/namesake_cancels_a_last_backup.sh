#!/bin/bash
# The default schedule backs a detached VM up once more, unless one of its volumes is deleted or given away. While the workers are
# away, db writes and stops, and other volumes are then attached under its name. Control: under another name.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo; volumes db-root other
must b attachment create db --host h1 db-root; fill "$(export_of db db-root)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 1; sleep 1; SIGNAL=15 off worker
fill "$(export_of db db-root)" 2 1M; must b attachment delete db --force; sleep 4; b backup status
must b attachment create "$($TRIGGER && echo db || echo web)" --host h1 other; worker; sleep 15; b backup status; b backup list; problems
id=$(b backup list db --json | jq -r '.[]|select(tostring|test("\"volume\":\"db-root\""))|.id' | tail -1); must b backup restore db "$id" --host h1 --prefix r-
holds "$(attach r-db-root)" 2 1M || wrong "the stopped VM's last writes are in no backup"
