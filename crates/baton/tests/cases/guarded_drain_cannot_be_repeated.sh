#!/bin/bash
# Guarded drains. A repeat of one that succeeded must succeed, and a rack's drain must not land after a later undrain.
# Control: no window, and a node in place of the rack.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --hosts 1; bad=
call() { curl -s --noproxy '*' -m 40 -H "Authorization: Bearer $BATON_TOKEN" -H 'content-type: application/json' "$BATON_API/v1/$1" "${@:2}"; }
rev() { call revision | grep -o '[0-9]*'; }; post() { call "$1" -d "$2" -o /dev/null -w '%{http_code}'; }
$TRIGGER && body='{"window_s":600}' late="rack r1" || body='{}' late="node n1"
for it in nodes/n1 racks/r1; do
  r=$(rev); must test "$(post "$it/drain?if_revision=$r" "$body")" = 200; again=$(post "$it/drain?if_revision=$r" "$body")
  [ "$again" = 200 ] || bad+="the repeat of $it/drain gets $again. "; must b node undrain n1
done
set -- $late; r=$(rev); must b $1 undrain $2; post "$1s/$2/drain?if_revision=$r" '{}' >/dev/null
b node list | grep -q draining && bad+="A late drain of $late undoes the later undrain."
[ -z "$bad" ] || wrong "$bad"
