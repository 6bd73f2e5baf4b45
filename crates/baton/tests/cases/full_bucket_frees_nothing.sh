#!/bin/bash
# 0.4.0 has backed up a VM that is gone now. The bucket is full, so the operator deletes that backup. That must free its space.
# Control: the bucket is not full.
OLD=21; . "$(dirname "$0")/rigs/cluster.sh"; mkdir s3; must mount -t tmpfs -o size=200M s3 s3; bucket; BATON=$BATON_OLD up --capacity 1G --hosts 1
head -c 40M /dev/urandom >image; must "$BATON_OLD" volume import db image --host h1; id=$("$BATON_OLD" backup create db --host h1 --json | jq -r .id); must test -n "$id"
$TRIGGER && { cat /dev/zero >s3/.filler 2>/dev/null; sleep 3; }
size() { du -sm s3/backups | cut -f1; }; echo "before: $(size) MiB"
b backup delete db "$id" --retry-for 1; echo "delete: exit $?"; b backup prune --retry-for 1; echo "prune: exit $?"; b backup list; echo "after: $(size) MiB"
(($(size) < 5)) || wrong "the backup is deleted, and none of its space is freed"
