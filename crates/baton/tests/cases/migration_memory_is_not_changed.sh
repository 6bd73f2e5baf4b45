#!/bin/bash
# `baton upkeep` raises migration_memory_s from 5 s to a week. A migration must then be remembered. `control` raises it in the config.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G
must b volume create v --size 64M; attach v >/dev/null
if [ "$1" = control ]; then memory=604800; else memory=5; fi
off c1; printf '\n[upkeep]\nmigration_memory_s = %s\n' $memory >>c/config/c1.toml; start c1; sleep 4
api() { curl -s -X "$1" -H "Authorization: Bearer $BATON_TOKEN" -H 'Content-Type: application/json' "$BATON_API/v1/$2" ${3:+-d "$3"}; echo; }
api PATCH upkeep '{"migration_memory_s":604800}'
move() { must b migration begin "$1" --attachment v --to "$2"; must b migration finish "$1"; }
move first h2; move second h1; sleep 25
answer=$(api POST migrations '{"id":"first","attachment":"v","to":"h2"}' | jq -r .state)
[ "$answer" = finished ] || wrong "upkeep shows a week, yet after 25 s a repeat of a finished migration is $answer"
