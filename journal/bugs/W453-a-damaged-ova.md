# W453: an OVA that failed its own manifest was imported

## Status

Fixed.

## How it showed

One sector of a VMDK's table of grains was zeroed. The import exited with 0, and the volume differed from the disk.

## Cause

The manifest was never read.

## Fix

The disk is hashed as it is unpacked, and compared with each line for it in a `.mf` file, wherever that lies in the archive. SHA-1, SHA-256 and SHA-512 are known, and any other digest is refused.
A disk that no manifest lists is imported unchecked, since the format does not require one.

## Tests

`an_ova_is_imported_only_if_its_disk_matches_its_manifest`, with three tools' spellings, CRLF and a byte order mark.

## What a tester of the fix found

Nine damaged archives were refused with exit code 2, and their nine sound twins were imported: each of the three digests, a manifest that comes last or has CRLF, a compressed disk, and a name with brackets. Without the fix, six of the nine were imported.
