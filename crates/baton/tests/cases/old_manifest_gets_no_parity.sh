#!/bin/bash
# `backup verify` adds parity to the backups of 0.3.0, and parity mends rot in each object.
# After that, one flipped bit in the manifest must not cost the backup.
# Control: the backup is made by this release.
OLD=20; . "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo
maker=$BATON_OLD; [ "${1:-}" = control ] && maker=$BATON
must b volume create db --size 8M; fill "$(attach db)" 7 4M
id=$("$maker" backup create db --host h1 --json | jq -r .id); must test -f "repo/vms/db/backups/$id"
must b backup verify
python3 -c 'import sys; f = open(sys.argv[1], "r+b"); f.seek(100); c = f.read(1)[0]; f.seek(100); f.write(bytes([c ^ 1]))' "repo/vms/db/backups/$id"
b backup restore db --host h1 --prefix a- >/dev/null || b backup restore db --host h1 --prefix a- --accept-data-loss >/dev/null ||
  wrong "one bit has cost the whole backup, though verify had run"
holds "$(attach a-db)" 7 4M || wrong "other data"
