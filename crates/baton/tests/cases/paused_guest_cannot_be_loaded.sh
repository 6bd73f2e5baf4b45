#!/bin/bash
# A busy vhost-user-blk guest is paused, and its relay is killed. Long after QEMU has dialled again, the guest is saved to
# a file and restored, as by `virsh managedsave`. It must run on. Control: the relay is spared.
# It needs QEMU 10. See NEWER in rigs/guests.sh.
. "$(dirname "$0")/rigs/guests.sh"
must test -n "${NEWER:-}"; up --capacity 1G; must counter 1; seed root
must b attachment create vm --host h1 --front-end vhost-user-blk root
must b volume limit root --iops 5 # So that a write is always in flight.
qemu source $(b attachment show vm --only qemu)
must await 60 '(($(counted source) > 15))'
must qmp source.qmp stop
$TRIGGER && must kill -9 $(relays h1)
sleep 5; must test -n "$(relays h1)"
must qmp source.qmp migrate "{\"uri\": \"exec:cat >$D/saved\"}"; must await 30 'is source postmigrate'; off source
qemu destination $(b attachment show vm --only qemu) -S -incoming defer
must qmp destination.qmp migrate-incoming "{\"uri\": \"exec:cat $D/saved\"}"
await 8 'is destination paused' 2>/dev/null || { cat destination.log; wrong "the guest's state can't be loaded"; }
must qmp destination.qmp cont
before=$(counted destination); await 12 '(($(counted destination) > before + 5))' || wrong "the guest's requests are never answered"
