#!/bin/bash
# A raw image whose pipe breaks must not be imported as a whole, shorter disk.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 500M --hosts 1
head -c 64M /dev/urandom >disk.raw; gzip -1 <disk.raw >download.gz
$TRIGGER && truncate -s 20000001 download.gz
gzip -dc download.gz 2>/dev/null | tee >(wc -c >brought) | b volume import v - --host h1 2>said; code=${PIPESTATUS[2]}
echo "exit $code after $(cat brought) bytes; on stderr: '$(cat said)'"
((code)) && { $TRIGGER && exit 0; echo "set-up failed: a whole pipe was refused"; exit 99; }
size=$(b volume show v --json | jq .size_bytes)
((size == 64 << 20)) || wrong "$(cat brought) bytes of a 64 MiB disk, which end within a sector, became a finished volume of $size bytes, with exit 0"
