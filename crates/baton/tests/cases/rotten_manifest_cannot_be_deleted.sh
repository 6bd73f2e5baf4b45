#!/bin/bash
# A manifest and its parity both rot in MinIO, which then fails every call for them. Deleting that backup must free its space.
# Control: nothing rots. --retry-for only shortens the waits.
. "$(dirname "$0")/rigs/cluster.sh"; bucket; up --capacity 1G
head -c 1M /dev/urandom >image; must b volume import db image --host h1
id=$(b backup create db --host h1 --json | jq -r .id)
manifest=s3/backups/a/vms/db/backups/$id/xl.meta parity=s3/backups/a/vms/db/backups/$id.made/xl.meta; must test -f "$manifest"
$TRIGGER && { flip "$manifest" 40; flip "$parity" $(($(stat -c %s "$parity") - 10)); }
freed=$(b backup delete db "$id" --retry-for 1 --json | jq .freed_bytes)
((${freed:-0} > 1 << 20)) || wrong "no space is freed"
