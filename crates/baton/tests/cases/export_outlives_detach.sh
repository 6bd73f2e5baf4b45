#!/bin/bash
# An agent is down as a detach begins, and back before the nodes let it end. Once the detach is confirmed,
# the export must be closed. In the control the agent comes back after the detach.
. "$(dirname "$0")/rigs/cluster.sh"; up --capacity 200M --hosts 1
U=$(disk v); fill "$U" 1 1M; off h1; sleep 4
SIGNAL=STOP PAUSE=0 off n1 n2 n3; api DELETE attachments/v & call=$!; sleep 1
$TRIGGER && start h1; sleep 1; SIGNAL=CONT PAUSE=0 off n1 n2 n3; must wait $call; t=$SECONDS
$TRIGGER || start h1; sleep 3
is_closed() { ! timeout 5 nbdinfo --size "$U"; }
is_closed &>/dev/null && exit 0
echo "a write: $(WAIT=3 io "$U" 'write 0 4k'); a read: $(WAIT=3 io "$U" 'read 0 4k')"
within 90 is_closed; wrong "the export stayed open for $((SECONDS - t)) s after its detach was confirmed"
