# L466: a short run of a VM gets no backup

## Status

Open. 0.3.0 has it too.

## How it showed

It is what the fix of [L414](L414-a-stopped-vms-last-writes.md) left. A VM under the default schedule is attached, writes and is detached between two surveys, which are up to a minute apart. No backup is due, and nothing is overdue (D5).
Before version 21 no stopped VM gets a last backup.

## Cause

Only a survey makes or wakes a job, and it sees only the attachments that exist at that moment.

## Fix

None yet. The transaction that ends an attachment could make or wake its job. To start a survey at each attach would only narrow the gap, and each reads all attachments.

## Tests

`a_run_between_two_surveys_is_owed_a_backup` shows it.
