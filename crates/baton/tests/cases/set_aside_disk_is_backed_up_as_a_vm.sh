#!/bin/bash
# Two nodes pause for 6 s just as web's disk is disconnected. A second cluster then follows all of the repository's VMs,
# and must be able to promote web. Control: no pause.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; second; export BATON_REPOSITORY=$D/repo; volumes web-root
must b backup schedule --all --every 1d; worker
for i in 1 2 3; do
  must b attachment connect web web-root boot$i --host h1; fill "$(export_of web web-root)" $i 1M; sleep 3
  $TRIGGER && { SIGNAL=STOP PAUSE=0 off n1 n2; (sleep 6; SIGNAL=CONT off n1 n2) & }
  must within 40 b attachment disconnect web-root boot$i; sleep 8; b backup list | grep -q leaving && break
done
must b attachment connect web web-root last --host h1; fill "$(export_of web web-root)" 9 1M; must b backup create web --host h1; b backup list
o standby follow --all --host h1 --once; o standby list
o standby promote web || wrong "a VM that never existed has web's volume on the second cluster, so web has no standby"
