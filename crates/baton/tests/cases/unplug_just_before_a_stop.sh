#!/bin/bash
# The default schedule backs a detached VM up once more, unless a volume that it had at its stop is deleted. While the workers are away,
# db writes, has a disk unplugged, and stops straight afterwards. That disk, which it did not have at its stop, is then deleted.
# Control: it stops 5 s after the unplug.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo; volumes db-root iso
must b attachment create db --host h1 db-root iso; fill "$(export_of db db-root)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 1; sleep 1; SIGNAL=15 off worker
fill "$(export_of db db-root)" 2 1M
must b attachment remove-disk db iso; $TRIGGER || sleep 5; must b attachment delete db --force; sleep 3; b backup status
must b volume delete iso; sleep 3; worker; sleep 10; b backup status; problems
must b backup restore db --host h1 --prefix r-
holds "$(attach r-db-root)" 2 1M || wrong "the stopped VM's last writes are in no backup"
