#!/bin/bash
# A node starts with one of two drives replaced, and all of its volumes are whole elsewhere. Its write-off must be approved by itself,
# though tenants go on cloning an image, which the drives need a few seconds to read. `control` makes empty volumes instead.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 4G --drives-per-node 2
must b volume create image --size 2G; fill "$(attach image)" 7 ${MIB:-200}M; must b snapshot create golden image
must b volume create first --from golden; sleep 8
for n in n1 n2; do must curl -sf -X POST "$(of $n .metrics | sed 's,/metrics,,')/faults/disk-delay?read_ms=${READ_MS:-20}"; done
if [ "$1" = control ]; then like="--size 2G"; else like="--from golden"; fi
(for i in $(seq 400); do [ -e enough ] && break; b volume create vm$i $like >/dev/null; sleep "${EVERY:-2}"; done) &
sleep 3; off n3; find "$(of n3 '.drives[1]')" -mindepth 1 -delete; reboot_node n3; sleep 5; began=$SECONDS
is_up() { [ "$(b node show n3 --json | jq .up)" = true ]; }
while ((SECONDS - began < ${LONG:-90})); do is_up && { echo "up after $((SECONDS - began + 5)) s"; exit 0; }; sleep 1; done
b status | grep -A1 'write off'; touch enough; stopped=$SECONDS
while ((SECONDS - stopped < 50)) && ! is_up; do sleep 1; done; is_up && echo "(it came up $((SECONDS - stopped)) s after the last clone)"
wrong "the node stayed down for as long as clones were made: $((${LONG:-90} + 5)) s"
