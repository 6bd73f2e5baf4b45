#!/bin/bash
# If the successor can't work with the config, `baton host restart` fails, and the agent goes on as it was.
# Here `socket_group` is changed to a group that the agent's user is not in, as the packaged unit's is only in kvm.
. "$(dirname "$0")/rigs/guests.sh"
up --capacity 1G; off h1; file=$(config h1); chmod 755 "$D" c c/config c/credentials; mkdir sockets
printf '%s\n' "sockets = \"$D/sockets\"" 'socket_group = "65534"' >>"$file"
chown -R 65534:65534 c/h1 c/credentials/h1 sockets "$file"
setpriv --reuid 65534 --regid 65534 --groups 100 $(of h1 '.argv|join(" ")') >h1.log 2>&1 & agent=$!
must b volume create root --size 64M
uri=$(b attachment create vm --host h1 root --json | jq -r '.exports[]'); must test -n "$uri"
qemu-io -f raw -c 'write 0 4k' -c 'sleep 4000' -c 'write 0 4k' "$uri" >io.log 2>&1 & client=$!
sleep 1
group=users; [ "${1:-}" = control ] || group=disk
sed -i "s/^socket_group.*/socket_group = \"$group\"/" "$file"
echo "host check: $(setpriv --reuid 65534 --regid 65534 --groups 100 "$BATON" host check --config "$file" 2>&1)"
said=$(b host restart --config "$file" 2>&1); echo "host restart exits with $?: $said"
wait $client; echo "the client's second write: $(grep -v ops io.log | tail -n 1)"
grep -q '^State:.[RSD]' "/proc/$agent/status" 2>/dev/null || { tail -n 1 h1.log; wrong "the restart has ended the agent, and closed its guests' connections"; }
(($(grep -c wrote io.log) == 2)) || wrong "the connection was closed"
