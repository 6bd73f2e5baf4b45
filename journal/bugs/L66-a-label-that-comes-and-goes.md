# L66: a drive that garbled half of its reads could still cut a log, unasked

## How it showed

A change to how often a start reads the log shifted the draws of [L51](L51-garbled-reads-cut-a-log.md)'s test. With seed 209 a store opened without its flushed writes, and asked for no write-off.

## Cause

A drive counted as garbling only if both copies of its label were wrong in the same look. With half of the reads zeros, eight looks miss that one time in ten.
A frame is missed nine times running one time in 512. So about one frame in 5,000 ended the log.

## Fix

A copy that is right in one look and wrong in another counts too. A rotten copy is wrong every time, and still does not.
A frame must now be missed nine times while sixteen reads of labels are right. For independent reads that is under one in ten million, whatever their share.

## Tests

`a_start_gives_up_nothing_unasked_though_a_share_of_its_reads_are_zeros`, unchanged.

## Cost

None: the reads are the same.

## Review

Model-reviewed, by reading: right for wrong reads, but failed ones were no sign, which is [L67](L67-zeros-and-then-errors.md). With one copy rotten, the odds above are one in 130,000.
