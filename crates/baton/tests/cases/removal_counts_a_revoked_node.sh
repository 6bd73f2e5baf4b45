#!/bin/bash
# Of four nodes one is revoked. To remove another would leave two, so that must be refused. `control` removes the revoked node first.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 4 --racks 2
must b volume create v --size 64M; fill "$(attach v)" 7 1M
must b cert revoke node n4; sleep 6; [ "$1" = control ] && must b node remove n4
b node remove n3 --timeout 8; code=$?
[ $code = 4 ] || { b volume create w --size 64M; wrong "the removal was accepted (exit $code), though only two nodes would be left"; }
