#!/bin/bash
# One of a volume's nodes loses power. Within 30 s, a second is revoked with no flag. The first boots, with its disk intact.
# The revocation must be refused, or else the volume must go on. Control: only the first node's process restarts.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 1G --nodes 5 --racks 5
uri=$(disk v 64M); fill "$uri" 7 8M; read -r first second _ < <(on v)
off "$first"; fill "$uri" 7 8M; sleep 2
b cert revoke node "$second"; case $? in 0) ;; 4) exit 0 ;; *) exit 99 ;; esac
sleep 3; if $TRIGGER; then reboot_node "$first"; else start "$first"; fi
holds "$uri" 7 1M || wrong "the revocation needed no flag, and the volume waits for the revoked node"
