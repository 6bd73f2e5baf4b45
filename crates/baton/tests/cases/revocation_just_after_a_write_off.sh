#!/bin/bash
# A node's dead drive is replaced by a blank one, and the node asks for its write-off. The revocation of a second node of the volume
# is refused, and a script repeats it until it is taken. The volume must go on. Control: it is repeated only once all is healthy.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 2G --nodes 5 --racks 5 --drives-per-node 2
uri=$(disk v); fill "$uri" 7 700M # So that the write-off waits long enough for the other copies to be read.
read -r first second _ < <(on v)
waits() { curl -s -H "Authorization: Bearer $BATON_TOKEN" "$BATON_API/v1/nodes/$first" | grep -q "write_off.: *{"; }
serves() { [[ $(WAIT=15 io "$uri" 'read -P 7 0 1M') = read\ [0-9]* ]]; }
drive=$(of "$first" '.drives[1]'); off "$first"; rm -rf "$drive"; mkdir "$drive"; reboot_node "$first"; must await 10 waits
$TRIGGER || { must await 120 '! waits'; sleep 5; must within 120 all_healthy; }
n=0; until b cert revoke node "$second" 2>refusal; do ((n++ == 0)) && cat refusal; ((SECONDS < 200)) || exit 99; sleep .05; done
echo "taken after $n refusals, at $(date +%T.%N)"; grep -h 'whole elsewhere' c/logs/c1.log; grep 'opened the store' "$first.log" | cut -c1-90
sleep 5; serves && exit 0
waits && b node drive write-off "$first" --accept-data-loss; serves && exit 0
b node expel "$first"; b node expel "$second" --revoke; b node trust-disks --accept-data-loss; problems
serves || wrong "the revocation needed no flag, and the volume has stopped for good"
