# H95: a killed `volume grow` left its guest paused

## How it showed

A reviewer found it by reading. SIGKILL during the pause left the guest paused for good, and Ctrl-Z until the command went on (D21).

## Cause

Where QEMU must reconnect to see the new size, the command paused the guest, and only that process knew of it.

## Fix

A child in a process group of its own, `baton redial`, pauses the guest, resizes its disk and resumes it. It needs nothing from the command meanwhile.
If the child dies, the command resumes the guest. To kill both is [H156](H156-both-processes-of-a-grow-are-killed.md).

At first that failed in one run of three. The likely cause is that QEMU gave the next client the answer that the killed one was owed, so that each answer was one behind.
QMP requests now have ids, and the tests send every client such a stray answer.

## Tests

`a_guest_runs_on_though_the_commands_whole_group_is_interrupted_stopped_or_killed` and `a_guest_runs_on_though_the_process_that_paused_it_is_killed`.

## Cost

One more process.

## What a tester of the fix found

The guest ran on after each of 11 signals to the command's group.
