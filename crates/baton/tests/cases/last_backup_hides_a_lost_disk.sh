#!/bin/bash
# db stops while no worker runs, and its disk `data` is deleted. Then the catalog is rebuilt (or, with `namesake`, another VM has the
# name for a moment). The last backup must list `data` as left out. Control: neither happens.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; second; export BATON_REPOSITORY=$D/repo; volumes root data other
must b attachment create db --host h1 root data; fill "$(export_of db root)" 1 1M; fill "$(export_of db data)" 1 1M
must b backup schedule --all --every 1d; worker; must within 30 has_made 1; sleep 1; SIGNAL=15 off worker; must o standby follow db --host h1 --once
must b attachment delete db --force; must b volume delete data
case ${1:-} in
control) ;;
namesake) must b attachment create db --host h1 other; sleep 3; must b attachment delete db --force; must b volume delete other;;
*) off c1; rm "$(of c1 .data)/catalog.redb"; start c1; sleep 2; must b catalog rebuild --retry-for 60;;
esac
sleep 3; worker; within 30 has_made 2; b backup list; o standby follow db --host h1 --once; o standby promote db
if b backup restore db --host h1 --prefix r-; then b volume show r-data >/dev/null || wrong "a restore by name gives a VM without its data disk, with exit 0 and no warning"; fi
