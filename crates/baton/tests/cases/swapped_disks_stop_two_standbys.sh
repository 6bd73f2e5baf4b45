#!/bin/bash
# Two VMs with standbys swap their data disks, and both are backed up afterwards. Control: only one disk moves.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; second; export BATON_REPOSITORY=$D/repo
for it in a-root b-root x y; do must o volume create $it --size 8M; done
must o attachment create a --host h1 a-root x; must o attachment create b --host h1 b-root y
round() { must o backup create a --host h1; must o backup create b --host h1; b standby follow --all --host h1 --once; }
must round
must o attachment remove-disk a x; must o attachment add-disk b x
$TRIGGER && { must o attachment remove-disk b y; must o attachment add-disk a y; }
round || round || round || { b standby list; wrong "each standby waits for the other, however often both VMs are backed up"; }
