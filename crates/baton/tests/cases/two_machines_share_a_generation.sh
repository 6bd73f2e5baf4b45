#!/bin/bash
# Host h1's name goes to another machine, where its VM is started, and is then given back, both as ACCESS.md says.
# The first machine's guest must not overwrite the second's data. `host restart` stands for the restart that `join` makes,
# which keeps connections too. Control: the VM moves to h2 by begin and finish.
. "$(dirname "$0")/rigs/cluster.sh"
found; members; old=$(disk db 64M); fill "$old" 1 4k
mkfifo guest; stdbuf -oL qemu-io -f raw "$old" <guest &>guest.log & disown; exec 7>guest
echo 'write -P 1 0 4k' >&7; must within 10 grep -q wrote guest.log
if $TRIGGER; then
  must b join "$(token h1 --as host --again)" --root "$D/spare" --address 10.9.0.14; run spare host
  must await 20 'export_of db db | grep -q /spare/'
else
  must b join "$(token h2 --as host)" --root "$D/h2" --address 10.9.0.14; run h2 host; must within 30 is_up host h2
  must b migration begin --attachment db --to h2 m; must b migration finish m
fi
new=$(export_of db db); fill "$new" 2 4k
echo 'write -P 3 0 4k' >&7; sleep 3; fill "$new" 4 4k
must b join "$(token h1 --as host --again)" --root "$D/h1" --address 10.9.0.21; must b host restart --config h1/etc/baton/host.toml; sleep 8
echo 'write -P 3 0 4k' >&7; sleep 3; cat guest.log; echo; now=$(export_of db db)
holds "$now" 3 4k && wrong "the stale guest's write has overwritten the other machine's acknowledged one"
must holds "$now" 4 4k
