#!/bin/bash
# A vhost-user guest is told of a growth. Here it is paused at the time, and is migrated before it runs again.
# In the control it is resumed where it is.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 1G; must b volume create root --size 64M; must b attachment create vm --host h1 --front-end vhost-user-blk root
linux source $(b attachment show vm --only qemu); must await 90 'grep -q "64 MiB: written" source.console'
must qmp source.qmp stop; must b volume grow root --size 100M; end=source
if [ "${1:-}" != control ]; then
  must b migration begin m --attachment vm --to h2 --no-hold-writes; end=destination
  linux destination $(b migration show m --only qemu) -S -incoming "unix:$D/incoming"
  must qmp source.qmp migrate "{\"uri\": \"unix:$D/incoming\"}"
  must await 60 '[ "$(status source)/$(status destination)" = postmigrate/paused ]'; must b migration finish m
fi
must qmp $end.qmp cont; must await 20 "grep -q written $end.console"
must b volume grow root --size 100M --qmp "$D/$end.qmp"
await 15 "grep -q '100 MiB' $end.console" || wrong "after the growth, and its repeat with --qmp, the guest still says $(tail -n 1 $end.console)"
