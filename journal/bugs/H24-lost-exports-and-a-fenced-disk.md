# H24: an agent that had lost its saved exports never served a VM's sound disks again

## How it showed

After one disk's salvage and the loss of the agent's folder, the VM's other disks got no socket. Tests then showed that a client which came while `accept` failed was never taken,
and that no device was presented again while a disk had no majority.

The review that made the list found it.

## Cause

A new export with any fenced disk was taken for a late command, and removed for good. A listener's event comes once, and nothing tried again. Devices were presented only once every session was open.

## Fix

A new export is removed only if all of its disks are fenced. Its devices are presented as soon as it is saved, as after a restart. A failed `accept` is tried again after 100 ms.

## Tests

- `an_agent_that_has_lost_its_exports_serves_a_vms_sound_disk_beside_one_that_is_fenced`
- `a_client_that_came_while_the_agent_had_no_descriptors_is_served_once_it_has`
- A new step in `a_device_outlives_its_agent_and_ends_with_its_export`

## Cost

A late command whose generation is over on only some disks leaves its socket until the next audit. The fences still hold.

## Review

A tester emptied an agent's folder beside a disk with no majority, and three times beside a salvaged one. The sound disk was served within a second, and the fenced one got EPERM. A client that came while the agent had no descriptors was served as soon as it had. Nothing was found.
