#!/bin/bash
# If the relay is killed, QEMU dials again, and all goes on. Here that befalls a paused guest, whose QEMU has
# long dialled again when it is migrated. It must run at its destination.
# It needs a QEMU that heeds a new connection while it is paused: 10.0 does, and 7.2 does not. See NEWER in rigs/guests.sh.
. "$(dirname "$0")/rigs/guests.sh"
must test -n "${NEWER:-}"; up --capacity 1G; must counter
must b volume create root --size 64M
must qemu-img convert -n -f raw -O raw counter.bin "$(b attachment create seed --host h1 root --json | jq -r '.exports[]')"
must b attachment delete seed --force
must b attachment create vm --host h1 --front-end vhost-user-blk root
qemu source $(b attachment show vm --only qemu)
must await 60 '(($(counted source) > 30))'
must qmp source.qmp stop
[ "${1:-}" = control ] || must kill -9 $(relays h1)
sleep 5; must test -n "$(relays h1)"

must b migration begin m --attachment vm --to h2 --no-hold-writes
qemu destination $(b migration show m --only qemu) -S -incoming "unix:$D/incoming"
must qmp source.qmp migrate "{\"uri\": \"unix:$D/incoming\"}"
await 30 '[ "$(status source)/$(status destination)" = postmigrate/paused ]' 2>/dev/null || { cat destination.log; wrong "the guest did not arrive"; }
must qmp destination.qmp cont; must b migration finish m
before=$(counted destination); sleep 12; after=$(counted destination)
echo "in 12 s at its destination the guest goes from $before to $after"; grep -h ERROR c/logs/h2* | cut -c1-220
((after > before + 5)) || wrong "the guest's requests are never answered at its destination"
