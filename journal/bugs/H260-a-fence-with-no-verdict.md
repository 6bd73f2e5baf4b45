# H260: a fenced source that had written leaves its destination waiting for a controller

## How it showed

It is what remains of [H184](H184-a-fenced-source-and-no-controller.md), as seen while fixing that. The last controller dies between the fence and the switch, and the source had written since `begin`, or the fence has reached only some disks. The destination's writes are held until a controller runs (C9).

## Cause

Only the source's libvirt knows whether a guest that has written has left, and a released source's `Yield` is refused.

## Fix

None was tried. The lead could take a released source's `Yield`, if its agent kept asking libvirt after the fence. The destination alone must not decide, since that is L111.

## Tests

`a_destination_needs_no_controller_though_its_fenced_source_had_written`, which is expected to fail.
