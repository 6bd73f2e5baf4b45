#!/bin/bash
# Every node's link is offered twice what it carries, and one node is killed. No request may wait for 10 s once it is
# sent. Not every run shows a regression, so three are tried. With `control` the links have room.
. "$(dirname "$0")/rigs/cluster.sh"
if [ "${1:-}" = control ]; then load=0.25; else load=1; fi
for seed in 4 3 2; do
  rm -f "$D/r.json"
  unshare --net --pid --fork --kill-child --mount-proc sh -c 'ip link set lo up; "$@"' - \
    "$BATON" bench "$HERE/../kill_on_full_links.toml" --load $load --seed $seed --dir "$D" --json "$D/r.json" >"$D/log" 2>&1
  [ -s "$D/r.json" ] || { tail -3 "$D/log"; echo "set-up failed"; exit 99; }
  count=$(jq '.violations | length' "$D/r.json") longest=$(jq '(.served_write_us.max // 0) / 1000 | floor' "$D/r.json")
  echo "seed $seed: a write waited for $longest ms once it was sent"
  [ "$count" = 0 ] || { echo "WRONG: $count violations, such as: $(jq -r '.violations[0].what' "$D/r.json")"; exit 1; }
done
