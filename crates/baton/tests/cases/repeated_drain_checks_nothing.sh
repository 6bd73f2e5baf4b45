#!/bin/bash
# n1 is drained, and n2 then dies. A repeat of the drain through the API must be refused, with a window or for the rack too.
# `control` repeats it plainly.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
must b volume create v --size 16M; fill "$(attach v)" 1 1M
post() { curl -s -o /dev/null -w '%{http_code}' -X POST -H "Authorization: Bearer $BATON_TOKEN" -H 'Content-Type: application/json' "$BATON_API/v1/$1" -d "$2"; }
must b node drain n1; off n2; sleep 2
if [ "$1" = control ]; then got=$(post nodes/n1/drain '{}'); else got="$(post nodes/n1/drain '{"window_s":60}') $(post racks/r1/drain '{}')"; fi
[[ $got != *200* ]] || wrong "the drains got $got, though the volume would lose its majority"
