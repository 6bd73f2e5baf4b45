# W27: a disk that had left a VM fenced the VM's other disks, or held their writes

## How it showed

A tester moved a VM, and unplugged one of its disks while the destination's agent was down. The VM had not written there yet. If that disk had since had five other owners, the VM's first write got EPERM,
and so did every later one, though the API said that its host owned the volume. If the disk had been deleted, writes waited for a controller.

## Cause

The agent's saved export still listed the disk, and did not say that the switch was complete. So it claimed that disk too. One refused claim fences all of a VM's disks, and nothing lifted that. A deleted volume never answers.

## Fix

- A claim that the volume is too far on to remember is passed over. A disk can leave only after its migration has ended on every disk, so the others' answers decide.
- When a claim has had no answer for 3 s, the agent asks the other disks whether the migration was finished. A volume knows, since its source is released only after all claims.
- A controller's word that the switch is complete lifts a refusal. Each volume's own fence still judges each write.

## Tests

`a_disk_that_left_the_vm_long_ago_fences_no_other`, `a_lead_that_left_the_vm_long_ago_does_not_undo_an_abort`, `a_controllers_word_that_the_switch_is_complete_lifts_another_disks_refusal`,
and `a_disk_that_was_unplugged_and_deleted_behind_an_agents_back_holds_up_no_other`.

## Cost

A new record, `AskIfFinished`, and its outcome. A switch that waits adds one entry to each of the VM's other logs every 3 s.

## Review

A tester reran the five first cases, which pass. They then tried for the opposite fault: a destination whose migration was aborted, or whose VM had moved on, restarts with no controller, after the first disk or another was deleted or given to six other owners.
It got EPERM in all 8 cases, and the owner could still write. A rightful owner whose first disk had left could write within 3 s. Nothing was found. A disk that left and was then salvaged was not tried.
