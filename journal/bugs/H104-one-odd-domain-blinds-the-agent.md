# H104: one odd domain blinded the agent to all

## How it showed

A tester of clients ran a domain with an undeclared prefix in its `<metadata>`, which libvirt accepts. Another guest migrated, and its writes stayed held (D25).

## Cause

Any error about one domain, from the parser or from libvirt, was taken for the end of the connection. Each new connection met it again.
A `<disk>` within `<metadata>` was also taken for one of the domain's.

## Fix

Only `<devices>` is parsed, and an error that libvirt answers with ends no connection. A domain that still can't be read never shows that a guest has left:

- If its XML doesn't parse, it counts as a running user of each generation that the text mentions.
- If libvirt won't describe it, it could have any disk. Another guest has then left only once it has migrated and its export has no client. Each question asks for the XML again.
- If libvirt won't tell its state, it is taken to run.

## Tests

`a_guest_writes_after_it_has_left_a_neighbour_whose_xml_does_not_parse`, and those with a neighbour in `host/src/libvirt/tests.rs`.

## Cost

Beside a domain that libvirt won't describe, writes wait for the end of post-copy. A block device's wait for `switch` or `finish`, since the kernel stays its client.

## What a tester of the fix found

A guest with odd metadata of its own migrated under real libvirt.
