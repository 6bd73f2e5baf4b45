#!/bin/bash
# A clone outlives its snapshot and that one's volume, and is all that the nodes hold, but for 1 MiB.
# `volume list --by-space` must begin with it. The control imports the same data in its place.
. "$(dirname "$0")/rigs/cluster.sh"
up --capacity 400M; head -c 150M /dev/urandom >image.raw; head -c 1M /dev/urandom >small.raw; must b volume import small small.raw --host h1
if $TRIGGER; then
  must b volume import source image.raw --host h1; must b snapshot create base source; must b volume create large --from base
  must b snapshot delete base; must b volume delete source
else must b volume import large image.raw --host h1; fi
is_alone() { [ "$(b volume list --json | jq length)" = 2 ] && b node list --json | jq -e 'all(.used_bytes > 140e6 and .used_bytes < 170e6)'; }
must within 90 is_alone; b volume list --by-space
[ "$(b volume list --by-space --json | jq -r '.[0].name')" = large ] ||
  wrong "each node holds 151 MiB, and the clone that takes 150 of them is listed last, with occupied_bytes $(b volume show large --json | jq .occupied_bytes)"
