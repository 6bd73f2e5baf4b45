#!/bin/bash
# One of three zones is drained with a window, and stopped. `status` must say that this is maintenance, and
# `undrain` that a node is down. The control leaves the zone running.
. "$(dirname "$0")/rigs/cluster.sh"
up --capacity 200M --zones 3; disk vm >/dev/null; zone=$(of n1 .zone); must b zone drain "$zone" --window 1h
$TRIGGER && SIGNAL=15 off n1; sleep 8; problems
problems | grep -qE 'window|drained' || faults="status names neither the drain nor its window, and says '$(problems | grep -A1 'node n1' | tail -1 | xargs -d '\n')'. "
said=$(b zone undrain "$zone" --timeout 5 2>&1) || grep -qE 'down|start' <<<"$said" || faults+="With n1 still down, undrain says '$said'"
[ -z "${faults:-}" ] || wrong "$faults"
