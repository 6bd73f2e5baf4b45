#!/bin/bash
# A folder has a disk of its own, `preallocate`, and the disk's nominal size as `capacity`. The node is
# empty, so `status` must not ask for room. The control's capacity leaves a tenth of the disk.
. "$(dirname "$0")/rigs/cluster.sh"
found; mkdir disk; must mount -t tmpfs -o size=200000000 none disk; mkdir disk/baton
must b join "$(token n1 --as node)" --root "$D/n1" --address 10.9.0.11 --cores 1 --drives "$D/disk/baton" --capacity "$($TRIGGER && echo 200MB || echo 170M)"
echo 'preallocate = true' >>n1/etc/baton/node.toml; b node check --config n1/etc/baton/node.toml || exit 0
run n1 node; must within 20 says '1 of 1 up'; sleep 20
! says "can't grow" || wrong "the node stores $(b node list --json | jq '.[0].used_bytes') bytes, and status says: $(problems | grep -A1 "can't grow" | sed "s|$D||" | xargs -d '\n')"
