#!/bin/bash
# The system disk of a running, connected host is full when the authority is replaced with --force.
# The command must not shut that host out, and its VM's I/O must go on. Control: the disk has room.
. "$(dirname "$0")/rigs/cluster.sh"
found; system=h1/var/lib/baton; mkdir -p $system; must mount -t tmpfs -o size=4M none $system; members; must renew_ca
uri=$(disk db 64M); fill "$uri" 7 4M
$TRIGGER && cat /dev/zero >$system/logs 2>/dev/null
fill "$uri" 8 4M; must is_up host h1
b cert replace-authority --force; echo "exit $?"; must renew_ca
rm -f $system/logs; sleep 5
said=$(WAIT=15 io "$uri" 'write -P 9 0 4k'); [[ $said = wrote* ]] || wrong "the disk has room again, and a write gets $said"
