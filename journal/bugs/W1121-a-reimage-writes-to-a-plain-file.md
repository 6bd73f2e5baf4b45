# W1121: a reimage writes to a plain file

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A volume was attached to a server while Cinder 29 downloaded the image for its reimage, which Cinder allows. Cinder then showed the new image and no error, and the volume had only its old data. The image lay in a plain file under `/run/baton/devices`.

## Cause

The driver takes Cinder's own connection for a leftover, and deletes it (`_clear_leftovers`, in `openstack/baton_cinder/connections.py`). The agent removes the link, and leaves its name free. `qemu-img convert` then creates a file there, and the agent keeps it.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Both halves. Refuse the attach while Cinder's own connection exists. Make a write to an ended link fail, as by giving each link a folder that goes with it.

## Test

The case [`ended_link_becomes_a_file`](../../crates/baton/tests/cases/ended_link_becomes_a_file.py) is expected to fail. It shows the agent's half, without Cinder. The driver's half has no test.
