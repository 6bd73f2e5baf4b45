# L130: backups with one parent reread the same share for ever

**Status:** fixed.

## Problem

A tester of repositories kept a first snapshot, and deleted each later one after its backup. Forty backups in a row shared a rotten pack. A pack's turn to be read went by the parent's depth, which never changed.

## Decision

A manifest names its parent, and a backup's turn follows that of the last with the same parent. Following the VM's newest backup would give each of two interleaved chains only half of the turns.

**Tests:** `rot_is_gone_after_sixteen_backups_that_have_one_parent`.

**Cost:** A backup reads the manifests that are later than its parent's. One that is deleted before the next is made does not count among the 16.
