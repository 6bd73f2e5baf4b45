#!/bin/bash
# A standby survives a lost catalog: it goes on following, and can be promoted.
# Its VM has had a disk unplugged, and the standby has applied one backup since. Then its own cluster's catalog is rebuilt.
# Control: the disk is not unplugged.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; second; export BATON_REPOSITORY=$D/repo
must o volume create db-root --size 8M; must o volume create db-old --size 8M
U=$(o attachment create db --host h1 db-root db-old --json | jq -r '.exports["db-root"]')
step() { fill "$U" "$1" 1M; must o backup create db --host h1; b standby follow db --host h1 --once; }
must step 1
[ "${1:-}" = control ] || must o attachment remove-disk db db-old
must step 2
off c1; rm "$(of c1 .data)/catalog.redb"; start c1; sleep 2; must b catalog rebuild
step 3; followed=$?
b standby promote db || wrong "follow exits with $followed, and the promotion is refused for a volume that no VM has ever had"
holds "$(b attachment create db --host h1 db-root --json | jq -r '.exports[]')" 3 1M || wrong "other data"
