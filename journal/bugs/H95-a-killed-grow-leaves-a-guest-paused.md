# H95: a killed `volume grow` leaves its guest paused

This bug is open. It was found by reading, and has no test.

## Cause

Where QEMU must reconnect to see the new size, `GuestDisk::show_size` pauses the guest, and resumes it afterwards. It puts off SIGINT, SIGTERM and SIGHUP until then.
But only that process knows who paused the guest, so after SIGKILL or a crash nothing resumes it. A second run finds the guest paused, and leaves it so.

## Options

None was tried. The pause could be noted where a second run finds it, or be left to the host's agent.
