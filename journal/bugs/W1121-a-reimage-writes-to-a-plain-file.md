# W1121: a reimage writes to a plain file

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A volume was attached to a server while Cinder 29 downloaded the image for its reimage, which Cinder allows. Cinder then showed the new image and no error, and the volume had only its old data. The image lay in a plain file under `/run/baton/devices`.

## Cause

The driver took Cinder's own connection for a leftover, and deleted it. The agent removed the link, and left its name free. `qemu-img convert` then created a file there, and the agent kept it.

## Fix

The driver refuses to connect a volume while another of its threads writes an image to it, and deletes none of its connections as leftovers. Cinder's records can't show this, since the server's reservation replaces the state `downloading`. A service that has been killed writes nothing, so what it leaves is still cleared away.

The agent leads an ended link into `/proc`, where nobody can make a file (`host/src/devices/links.rs`). So whatever else ends the connection, the write fails. That covers a reimage from a snapshot too, which the driver does not see. A folder for each link was not chosen, since it would change the paths that orchestrators have recorded.

## What it cost

The last 1,024 ended links stay in their folder, until a reboot. A program that waits for a link to go must use `test -e`, and not `test -L`.

## Tests

The case [`ended_link_becomes_a_file`](../../crates/baton/tests/cases/ended_link_becomes_a_file.py), `no_file_can_be_made_in_the_place_of_the_links_that_have_ended_last`, and the driver's `test_no_server_is_connected_while_an_image_is_written`.
