# H501: no backup can be made to a bucket with Object Lock

## How it showed

AWS refuses a PUT to such a bucket unless it has a checksum header. A proxy that applies that rule refused every backup.

## Cause

The S3 client sends none by default.

## Fix

Each PUT carries its SHA-256, which the signature needed anyway. It has not been run on AWS.

## Tests

`each_object_of_a_backup_is_sent_with_a_checksum`.
