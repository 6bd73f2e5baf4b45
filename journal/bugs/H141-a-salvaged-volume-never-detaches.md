# H141: Cinder's detach left a salvaged volume's old self attached

## How it showed

A tester of Cinder salvaged a volume in use, and detached and attached it. The VM's next migration could neither begin nor be aborted (D29, D14).

## Cause

The driver looked for connections on the new volume, which had none, and so sent no deletion.

## Fix

It deletes the connection that the connector [names](W161-a-slow-detach-takes-the-next-attachment.md), whether or not it sees it. For an old record it looks in the server's attachment.

## Tests

`test_a_salvaged_volume_is_detached`, and `test_a_salvaged_volume_with_an_old_record_is_detached`.

## Cost

None.

## What a tester of the fix found

98 random operations through Cinder left no wrong writer and no leftover.
