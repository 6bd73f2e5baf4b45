#!/bin/bash
# A disk is removed and another is added. The guest may not have let go of the first, so the second must get
# another PCI slot while there are unused ones. In the control the first stays.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 200M --hosts 1
for v in root old new; do must b volume create $v --size 8M; done; must b attachment create vm --host h1 root old
last_slot() { b attachment show vm --only qemu | grep -oE 'addr[=":]+[0-9a-fx.]+' | tail -1; }
old=$(last_slot); $TRIGGER && must b attachment remove-disk vm old; must b attachment add-disk vm new
must test -n "$old"; [ "$(last_slot)" != "$old" ] || wrong "the new disk has the removed one's slot, $old"
