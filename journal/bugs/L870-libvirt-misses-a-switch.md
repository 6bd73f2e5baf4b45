# L870: moving a guest in deletes the volume that it has switched to

## Status

Fixed before it was released.

## How it showed

A tester stepped libvirt 9.0 and QEMU by signals, and killed libvirt after QEMU had got `job-complete`, and before libvirt had read the answer.
The restarted libvirt showed the old file, while the guest wrote to the volume. `move-in` then detached and deleted that volume. If libvirt came back later, the guide told the operator to.
The next boot found the old file, which lacked 1,091 and 1,762 acknowledged sectors in two runs of two (B15). A kill one step earlier or later, or a SIGTERM, lost nothing.

## Cause

libvirt saves that a copy is switching only after QEMU has answered. Without that note it takes the job's end for an abort. `move-in` believed libvirt.

## Fix

No volume is deleted once its switch has been ordered. Our first fix deleted one unless QEMU showed it, and a reviewer found five ways for that sign to be missing.

If the attachment has a volume that libvirt does not show, `move-in` asks QEMU which file each device has. A disk that has switched keeps its volume, and the definition gets that.
libvirt's picture of the running guest can't be mended, and a save or a migration would go on with the stale file. So the command moves nothing more until the guest has been stopped and started, and says so.

If QEMU also ends before `move-in` is run again, nothing tells which copy is the newer. The command then deletes neither, and says so.

A run that was held up after its checks, while another did all the work, mirrored a volume onto itself. That lost nothing in our one try, and is now refused.

## Tests

`a_switch_that_libvirt_has_missed_loses_nothing`.
