#!/bin/bash
# A guest gets no error where waiting would help, and no I/O needs a controller. Here a vhost-user disk grows
# during a migration, while the destination can't reach the controller. The source tells the guest at once.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 1G; must b volume create root --size 64M; must b attachment create vm --host h1 --front-end vhost-user-blk root
linux source $(b attachment show vm --only qemu); must await 90 'grep -q "64 MiB: written" source.console'
must b migration begin m --attachment vm --to h2 --no-hold-writes
linux destination $(b migration show m --only qemu) -S -incoming "unix:$D/incoming"

[ "${1:-}" = control ] || must nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; };
  add rule ip cut in ip saddr $(of h2 .address) ip daddr $(of c1 .address) drop; add rule ip cut in ip daddr $(of h2 .address) ip saddr $(of c1 .address) drop"
b volume grow root --size 100M >said 2>&1 & growth=$!
must await 40 'grep -q "100 MiB: written" source.console'
must qmp source.qmp migrate "{\"uri\": \"unix:$D/incoming\"}"
must await 60 '[ "$(status source)/$(status destination)" = postmigrate/paused ]'
must qmp destination.qmp cont; sleep 5; nft flush ruleset; wait $growth; echo "the growth exits with $?"; sleep 10
echo "at its destination the guest says:"; tr -d '\r' <destination.console | grep -a '^[0-9]* MiB' | uniq -c
errors=$(grep -ac 'MiB: Input/output error' destination.console)
((errors == 0)) || wrong "$errors writes got EIO, at a place that the guest had been told of and had written to at its source"
