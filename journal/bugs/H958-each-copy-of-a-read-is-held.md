# H958: a target held and retried each copy of a read

## Status

Fixed.

## Who found it

The simulator.

## How it showed

Seed 64034090 never ended. Three nodes failed every read for 75 s, and the messages grew with time.

## Cause

A target recognised the resend of a write, but not of a read. It kept each copy, and tried all of them at every alarm.

## Fix

Once some read has waited for 250 ms, a copy of one that is held is dropped. A read that is postponed, and its fetch from the members, pause for an eighth of the wait so far, up to a second.

The proposal was for the copy to replace the held read, with a new confirmation. We keep the first, as for writes: its answer has its own tag, which a sender takes from any round. That needs no reordering, and no second read of the drive.
Reads of one extent already share their fetch, so each backs off by itself.

## What it cost

A read that has waited for 8 s may be answered up to a second after it could have been.

## Tests

`messages_stay_level_while_all_drives_fail_their_reads_for_ten_minutes`, and the seed, which now ends after 183,000 messages. Any seed fails at five million; the most of the first 2,000 was 885,000.
