#!/bin/bash
# With one of three nodes full, volumes take writes. One must also be created, as it is with that node dead and not full (the control).
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; export BATON_REPOSITORY=$D/repo
U=$(disk v 1G); S=$(disk small 8M); fill "$S" 1 1M; must b backup create small --host h1
resize n3 128; must within 30 all_healthy; $TRIGGER || off n3; fill "$U" 1 160M; sleep 5; fullness
echo "a write that needs room: $(io "$U" 'write 500M 1M')"
b backup restore small --host h1 --prefix r- >/dev/null; echo "restore: exit $?"
b volume create new --size 1M >/dev/null || wrong "no volume can be created (exit $?), though two nodes are over 80% free"
