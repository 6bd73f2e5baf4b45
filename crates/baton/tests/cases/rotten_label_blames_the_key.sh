#!/bin/bash
# Parity mends rot in each object of a repository, and damage that it can't mend is named.
# One flipped bit in baton-backups.json must not make the right key pass for a wrong one.
# Control: the bit flips in a pack.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G; export BATON_REPOSITORY=$D/repo BATON_KEY_FILE=$D/key
must b backup new-key key; must b volume create db --size 8M; fill "$(attach db)" 7 4M; must b backup create db --host h1
file=repo/baton-backups.json at=$(($(stat -c %s repo/baton-backups.json) - 5))
[ "${1:-}" = control ] && file=$(ls -S repo/vms/db/data/* | grep -v parity | head -1) at=30
flip "$file" $at
said=$(b backup restore db --host h1 --prefix a- 2>&1) || [[ $said = *baton-backups.json* ]] || wrong "with the right key: $said"
