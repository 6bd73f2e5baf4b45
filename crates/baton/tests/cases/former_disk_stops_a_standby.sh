#!/bin/bash
# A standby follows its VM. db lends a disk to a rescue VM for one backup, and then gets it back.
# Meanwhile the standby's cluster rebuilds its catalog. Control: it doesn't.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; second; export BATON_REPOSITORY=$D/repo
for it in db-root db-data; do must o volume create $it --size 8M; done
fill "$(o attachment create db --host h1 db-root db-data --json | jq -r '.exports["db-data"]')" 7 4M
round() { must o backup create db --host h1; b standby follow db --host h1 --once; }
must round; must o attachment remove-disk db db-data; must o attachment create rescue --host h1 db-data; must round
if $TRIGGER; then off c1; rm "$(of c1 .data)/catalog.redb"; start c1; sleep 2; must b catalog rebuild; fi
must o attachment delete rescue; must o attachment add-disk db db-data
round || round || wrong "the standby has stopped, at a volume that it made itself"
