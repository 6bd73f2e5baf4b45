#!/bin/bash
# Host h1's name goes to another machine, and is given back. h1 now refuses that attachment's writes, and its guest is stale.
# `status` and `why` must say so, and no migration may give that guest its disk back. Control: h1 only joins again.
. "$(dirname "$0")/rigs/cluster.sh"
found; ip addr add 10.9.0.22/24 dev lan; members
must b join "$(token h2 --as host)" --root "$D/h2" --address 10.9.0.22; run h2 host; must within 30 is_up host h2
old=$(disk db 64M); fill "$old" 1 4k
if $TRIGGER; then
  must b join "$(token h1 --as host --again)" --root "$D/spare" --address 10.9.0.14; run spare host
  must await 20 'export_of db db | grep -q /spare/'
fi
must b join "$(token h1 --as host --again)" --root "$D/h1" --address 10.9.0.21; must b host restart --config h1/etc/baton/host.toml
$TRIGGER || { must within 20 is_up host h1; must b migration begin move --attachment db --to h2; exit 0; }
must within 20 grep -q 'another machine has served' h1.log
await 20 'b status | grep -q "another machine"' || wrong "status does not name an attachment that refuses every write"
b why db | grep -q 'another machine' || wrong "why does not say that the writes are refused"
b attachment create db --host h1 db 2>&1 | grep -q 'another machine' || wrong "a repeated attach answers with a dead export"
b migration begin move --attachment db --to h2 2>&1 | grep -q 'another machine' || wrong "a migration would give the stale guest its disk back"
must b attachment delete db; fill "$(attach db)" 2 4k
