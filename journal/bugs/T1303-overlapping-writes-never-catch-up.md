# T1303: after a moment with no room, a device's overlapping writes never catch up

## Status

Partly fixed. The chain no longer waits for a timer, but its writes still go one at a time, and each twice. In one run of the case, the device did about 30 writes a second for 30 s, and then caught up. The longest wait was 5.2 s, and the control's 1.0 s.

## Who found it

An independent tester.

## How it showed

fio kept 128 writes of one block in flight on a device, and the nodes were full for 2 s. From then on it did about 12 writes a second, not 700, and some waited 35 s.

## Cause

Each write that overlaps a held one is held too. The earliest is tried only while the agent has none of the others, and the end of those woke nobody. So the chain often moved once a second.

## Fix

A write that is held behind another has that one tried at once (`Frontend::finish`). To resubmit all held writes in order would end the chain. That was not tried.

## What it cost

While room is lacking, a write that succeeds brings the next try of the held ones forward, if it overlaps one of them.

## Tests

`a_write_that_is_held_behind_another_has_that_one_tried_at_once`, and the case `overlapping_writes_never_catch_up`.

`overlapping_writes_catch_up_once_there_is_room` shows the rest, and is marked.
