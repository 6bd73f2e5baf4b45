#!/bin/bash
# The agent is down for 35 s under a plain QEMU that has Baton's own options. Afterwards the guest must run,
# or else the status must name it. In the control the agent is down for 10 s.
. "$(dirname "$0")/rigs/guests.sh"; up --capacity 500M --hosts 1
writer vm; must b attachment create vm --host h1 vm; boot vm; must within 20 is vm running; sleep 3
off h1; t=$SECONDS
if $TRIGGER; then within 35 is vm io-error && echo "paused after $((SECONDS - t + 1)) s"; sleep 4; else sleep 9; fi
start h1; sleep 30; is vm running && exit 0
{ problems; b why vm | head -3; } | tee said; was=$(status vm)
b host resume h1 --qmp vm.qmp; echo "after host resume: $(status vm)"
grep -qiE 'pause|resume' said || wrong "30 s after the agent came back the guest was '$was', and nothing said so"
