# W44: a list showed a VM at its source after it had switched

## How it showed

`a_rebuild_that_loses_its_controller_half_way…` failed once in the full suite, so the project's own test found it. Just after a rebuild, the list of attachments had a VM on the host that it had left.

## Cause

A list asks each open migration's lead volume, and records a switch that it finds. If another call recorded that first, the commit was refused, and the list fell back on the row that it had read before.
That this is what happened in that run is by reading.

## Fix

The lists of attachments and migrations look again after such a conflict, as the calls for a single one do.

## Test

`lists_that_are_asked_for_at_once_all_show_a_switch_that_nobody_has_reported`

## Cost

None.

## Review

A tester asked for six lists at once after each of 150 switches, most beside a `finish`. All were right, where the earlier build failed in the first round. **Broken (W63):** if the controller can't reach one of the VM's disks, the lists still answer 200 with the source and `open`.
