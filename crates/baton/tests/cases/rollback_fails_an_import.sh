#!/bin/bash
# Until it is finalised, members can be rolled back in any order while the cluster serves, with no error.
# The controller goes back to 0.3.0 while an import runs. A restore ends in the same way.
# Control: the controller is only restarted.
OLD=20; . "$(dirname "$0")/rigs/cluster.sh"; BATON=$BATON_OLD up --capacity 1G
run() { SIGNAL=15 off c1; "$1" $(of c1 '.argv[1:]|join(" ")') >>c1.log 2>&1 & echo $! >c1.pid; disown; sleep 2; }
run "$BATON"; mkfifo pipe
b volume import v pipe --size 64M --host h1 & import=$!
exec 3>pipe; head -c 48M /dev/urandom >&3; sleep 1
if [ "${1:-}" = control ]; then run "$BATON" 3>&-; else run "$BATON_OLD" 3>&-; fi
head -c 16M /dev/urandom >&3; exec 3>&-
wait $import || wrong "the import has copied everything, and then failed and deleted its volume"
