#!/bin/bash
# If the relay is killed, QEMU dials again, and the guest's requests are answered. Here it is killed while the
# guest is paused for a moment, as at the end of a migration that fails, or by `virsh suspend`.
# With the argument twice, the pause is long, and the relay is killed once more after it.
# It needs QEMU 7.2.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 1G; must counter; seed root; must b attachment create vm --host h1 --front-end vhost-user-blk root
qemu vm $(b attachment show vm --only qemu); must await 60 '(($(counted vm) > 10))'
relay=$(relays h1)
[ "${1:-}" = control ] || must qmp vm.qmp stop
must kill -9 $relay
[ "${1:-}" != twice ] || sleep 3
must qmp vm.qmp cont
[ "${1:-}" != twice ] || { sleep 2; must kill -9 $(relays h1); }
sleep 1; before=$(counted vm)
await 30 '(($(counted vm) > before + 5))' && { echo "the guest goes on"; exit 0; }
echo "QEMU is $(status vm), and has said: $(tail -n 1 vm.log)"; echo "status: $(b status | head -1); why: $(b why vm | head -1)"
wrong "after one pause and a killed relay the guest's write has had no answer for 30 s, though agent and nodes are well"
