# W305: a second rescue said "finished", and fenced nothing

A tester of libvirt found it. 0.2.0 has it.

## How it showed

The guide's rescue from a dead host was followed twice in a week, and the VM moved back in between. `begin` and `finish` exited with 0, yet the hung host still owned the disks, and wrote when it woke (A6, O11).

## Cause

The recipe had a fixed id. The API answers a used id as a repeat, as A8 and D32 require, and the command line passed that on as a success.

## Fix

`migration begin`, `switch` and `finish` exit with 4 if the migration has finished and its VM is now on another host than its destination. The message says to use a new id. While the VM is still there, a repeat succeeds as before. The recipe makes a new id each time.

## Tests

`a_used_id_does_not_pass_for_a_second_rescue`.

## Cost

A true repeat of such a command now fails if the VM has moved again meanwhile. The API is unchanged.

## What a tester of the fix found

Only the first case was run again. It passes.
