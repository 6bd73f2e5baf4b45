#!/bin/bash
# A stopped VM's last backup is still owed after a rebuild of the catalog. db gave a disk to web, and has been backed up without it.
# Later db writes and stops while no worker runs, and the catalog is rebuilt. Control: web never got that disk.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo; volumes db-root web-root spare
must b attachment create db --host h1 db-root spare; must b attachment create web --host h1 web-root; fill "$(export_of db db-root)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 2
must b attachment remove-disk db spare; $TRIGGER && must b attachment add-disk web spare; sleep 8
must b backup create db --host h1; SIGNAL=15 off worker
fill "$(export_of db db-root)" 2 1M; must b attachment delete db; sleep 3; b backup status
off c1; rm "$(of c1 .data)/catalog.redb"; start c1; sleep 2; must b catalog rebuild --retry-for 60
worker; sleep 15; b backup status; must b backup restore db --host h1 --prefix r-
holds "$(attach r-db-root)" 2 1M || wrong "the stopped VM's last writes are in no backup"
