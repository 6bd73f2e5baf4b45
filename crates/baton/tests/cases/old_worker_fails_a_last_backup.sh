#!/bin/bash
# A cluster of 0.4.0 whose controller is upgraded, and whose worker is not yet. A VM is deleted with its root, and its data disk is kept.
# Its job must end, as it does on 0.4.0. Control: the worker is upgraded too.
OLD=21; . "$(dirname "$0")/rigs/cluster.sh"; BATON=$BATON_OLD up --capacity 1G --hosts 1; export BATON_REPOSITORY=$D/repo; volumes root data
PAUSE=3 off c1; "$BATON" $(of c1 '.argv[1:]|join(" ")') &>>c1.log & disown; must within 30 b node list; must within 30 all_up
must b attachment create db --host h1 root data; must b backup schedule --all --every 1d
if $TRIGGER; then BATON=$BATON_OLD worker; else worker; fi; must within 30 has_made 1; sleep 1
SIGNAL=STOP PAUSE=0 off worker; must b attachment delete db --force; must b volume delete root; SIGNAL=CONT off worker; sleep 40; b backup status; b snapshot list; problems
says 'last backup or pruning' && wrong "the job fails every 15 s, and its snapshot keeps the deleted volume"; exit 0
