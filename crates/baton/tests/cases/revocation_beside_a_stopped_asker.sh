#!/bin/bash
# A node's dead drive is replaced by a blank one, and the node asks for its write-off. It is then stopped, as to look at its drives.
# A second node of the volume is revoked with no flag. That must be refused, or the volume must go on. Control: the first is not stopped.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 2G --nodes 5 --racks 5 --drives-per-node 2
uri=$(disk v); fill "$uri" 7 700M # So that the write-off waits long enough for the other copies to be read.
read -r first second _ < <(on v)
waits() { curl -s -H "Authorization: Bearer $BATON_TOKEN" "$BATON_API/v1/nodes/$first" | grep -q "write_off.: *{"; }
serves() { [[ $(WAIT=15 io "$uri" 'read -P 7 0 1M') = read\ [0-9]* ]]; }
drive=$(of "$first" '.drives[1]'); off "$first"; rm -rf "$drive"; mkdir "$drive"; reboot_node "$first"; must await 10 waits
$TRIGGER && PAUSE=4 off "$first"
b cert revoke node "$second"; case $? in 0) ;; 4) exit 0 ;; *) exit 99 ;; esac
$TRIGGER && start "$first"; sleep 5; serves && exit 0
waits && b node drive write-off "$first" --accept-data-loss; serves && exit 0
b node expel "$first"; b node expel "$second" --revoke; b node trust-disks --accept-data-loss; problems
serves || wrong "the revocation needed no flag, and the volume has stopped for good"
