#!/bin/bash
# A disk moves from db to web, whose standby takes it before db's next backup. The standbys' cluster then rebuilds its catalog.
# db's standby must still be promotable. Control: the disk does not move.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; second; export BATON_REPOSITORY=$D/repo; volumes db-root web-root spare
oo() { jq -r ".processes[]|select(.name==\"c1\")|$1" o/cluster.json; }
must b attachment create db --host h1 db-root spare; must b attachment create web --host h1 web-root; fill "$(export_of db db-root)" 1 1M
for vm in db web; do must b backup create $vm --host h1; done; must o standby follow --all --host h1 --once
$TRIGGER && { must b attachment remove-disk db spare --force; must b attachment add-disk web spare; }
must b backup create web --host h1; o standby follow --all --host h1 --once; o volume list
kill -9 "$(oo .pid)"; sleep 1; rm "$(oo .data)/catalog.redb"; $(oo '.argv|join(" ")') &>>oc1.log & disown; sleep 2; must o catalog rebuild --retry-for 60
fill "$(export_of db db-root)" 2 1M; must b backup create db --host h1; o standby follow db --host h1 --once; echo "follow: exit $?"
o standby promote db || wrong "a standby that no VM has touched can be neither updated nor promoted"
