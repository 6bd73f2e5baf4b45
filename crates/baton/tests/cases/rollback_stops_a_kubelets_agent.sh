#!/bin/bash
# A Kubernetes node installs the new kubelet.conf, and then only its package is rolled back to 0.4.0.
# No systemd here: 0.4.0's agent is started as the User= that 0.4.0's unit and the host's drop-ins give.
# Control: the host has 0.4.0's kubelet.conf.
OLD=21; . "$(dirname "$0")/rigs/cluster.sh"; BATON=$BATON_OLD
old() { git -C "$REPOSITORY" show 2835598b:deploy/systemd/$1; }
user=$({ old baton-host.service; old devices.conf; if $TRIGGER; then cat "$REPOSITORY/deploy/systemd/kubelet.conf"; else old kubelet.conf; fi; } | sed -n 's/^User=//p' | tail -n 1)
echo "User=$user"; id=0; [ "$user" = root ] || id=999
up --capacity 200M --hosts 1; off h1; mkdir kubelet; sed -i "1i kubelet = \"$D/kubelet\"" "$(config h1)"
cp "$BATON" baton; chmod a+rx . c c/config c/credentials; chown -hR $id c/h1 c/credentials/h1 "$(config h1)"
timeout 5 setpriv --reuid $id --regid $id --clear-groups ./baton host run --config "$(config h1)" >h1.log 2>&1
[ $? = 124 ] || wrong "the agent that was rolled back does not start: $(tail -n 1 h1.log)"
