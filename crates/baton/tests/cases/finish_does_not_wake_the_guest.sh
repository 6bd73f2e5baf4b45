#!/bin/bash
# The relay of a waiting vhost-user-blk destination is killed, and its QEMU dials again. The guest is then migrated by the
# guide's recipe. Once `finish` has answered, its writes must go on, with no controller. Control: the relay is spared.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 1G; must counter 1; seed root
must b attachment create vm --host h1 --front-end vhost-user-blk root
must b volume limit root --iops 20 # So that a write is always in flight.
qemu source $(b attachment show vm --only qemu)
must await 60 '(($(counted source) > 10))'
must b migration begin m --attachment vm --to h2 --no-hold-writes
qemu destination $(b migration show m --only qemu) -S -incoming "unix:$D/incoming"
$TRIGGER && must kill -9 $(relays h2)
sleep 3; must test -n "$(relays h2)"
must qmp source.qmp migrate "{\"uri\": \"unix:$D/incoming\"}"
must await 30 'is source postmigrate && is destination paused'
must qmp destination.qmp cont; sleep .3; must b migration finish m; PAUSE=0 off c1
before=$(counted destination); has_written() { (($(counted destination) > before + 1)); }
within 20 has_written || wrong "20 s after finish has answered, the running guest's write still waits"
