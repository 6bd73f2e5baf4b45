# H957: while all drives failed reads, nodes grew without bound

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Every drive failed every read, and 16 reads waited. Nodes grew by 1 GiB in 90 s.

## Cause

A replica that asks another for an extent waits half a second, and asks again. A failing drive takes longer, since each block is tried alone. Each question began another reading. Repair began a pass at each report of damage.

## Fix

A question that is being answered is not begun again, and a shard reads at most 96 extents for those who wait and 96 for the background. An asker that gets no answer turns to another source.
While repair gets nowhere with blocks that its drives fail to read, it rests between passes for an eighth of that time, up to 5 s.

## What it cost

After a long failure of reads, repair resumes up to 5 s later.

## Tests

`a_member_that_is_asked_again_for_what_it_is_reading_does_not_read_it_again`.
`memory_and_messages_stay_level_while_all_drives_slowly_fail_reads_for_ten_minutes` has 108 to 124 readings under way in every minute. With the bug put back by hand, they rose from 200 to 2,113.
