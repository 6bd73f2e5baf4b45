#!/bin/bash
# `move-in --allow-pause` must move a paused guest in, or refuse it before it changes anything. Control: the guest runs.
# It needs QEMU 10 and its libvirt. See NEWER in rigs/guests.sh.
. "$(dirname "$0")/rigs/guests.sh"
must test -n "${NEWER:-}"; one_libvirt; up --capacity 1G; must counter; cp counter.bin old.img; truncate -s 8M old.img
start_domain web "$(on_file old.img vda virtio | sed "s/ error_policy='stop'//")"; must runs h1 web 30; id=$(virsh domid web)
$TRIGGER && must virsh suspend web
b attachment move-in web --host h1 --allow-pause || [ "$(virsh domid web)" = "$id" ] || wrong "the guest was saved and restored, and then refused"
virsh resume web &>/dev/null; runs h1 web || wrong "the guest does not run"
