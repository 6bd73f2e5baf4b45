#!/bin/bash
# A folder's disk fails and is written off. `status` says to replace it and `add` the same path, so it must
# be possible to unmount it. The control runs `drive remove` first.
. "$(dirname "$0")/rigs/cluster.sh"
up --capacity 300M; uri=$(disk vm); node=$(b volume show vm --json | jq -r .target)
mkdir disk; must mount -t tmpfs -o size=400M none disk; mkdir disk/baton; must b node drive add "$node" "$D/disk/baton"
must qemu-io -f raw -c 'write -P 1 0 150M' "$uri"; sleep 3
has_failed() { for file in disk/baton/*; do : >"$file"; done; qemu-io -f raw -c 'read 0 150M' "$uri"; says 'has failed'; }
must within 90 has_failed; sleep 5
advice=$(problems | grep -o 'Replace it.*' | sed "s|$D||g"); $TRIGGER || must b node drive remove "$node" "$D/disk/baton"
within 20 umount disk || wrong "the node keeps the failed drive's files open, so it can't be unmounted. Status says: $advice"
