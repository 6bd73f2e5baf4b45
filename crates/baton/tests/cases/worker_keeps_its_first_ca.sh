#!/bin/bash
# The authority is replaced twice, and after each the worker's ca.pem is renewed, as ACCESS.md says.
# The worker must go on making backups. Control: the authority is replaced once.
. "$(dirname "$0")/rigs/cluster.sh"
found; members; must renew_ca; export BATON_REPOSITORY=$D/repo; fill "$(disk db 8M)" 7 1M
must b backup schedule db --every 3s --keep-last 100; worker; must within 20 has_made 1
count() { b backup list --json | jq length; }
must b cert replace-authority; must renew_ca; $TRIGGER && { must b cert replace-authority; must renew_ca; }
SIGNAL=15 off c1; run c1 control; must within 20 b volume show db # Ends the connections that the worker had.
sleep 5; before=$(count); sleep 25; (($(count) > before)) || wrong "no backup in 25 s: $(tail -1 worker.log | cut -c1-300)"
