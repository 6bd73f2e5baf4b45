#!/bin/bash
# One bit rots in the middle of a pack in MinIO, which then withholds a whole MiB of it. Parity must mend that.
# Control: the bit is near the pack's end, so that little is withheld. --retry-for only shortens the waits.
. "$(dirname "$0")/rigs/cluster.sh"; bucket; up --capacity 1G
head -c 8M /dev/urandom >image; must b volume import db image --host h1; must b backup create db --host h1
part=$(find s3/backups -name part.1 -size +4M | head -1); must test -f "$part"
flip "$part" "$($TRIGGER && echo 1500000 || echo $(($(stat -c %s "$part") - 10)))"
b backup restore db --host h1 --prefix a- --retry-for 2 >/dev/null || wrong "one bit has cost the backup; exit $?"
must b volume export a-db out --host h1; cmp image out || wrong "other data"
