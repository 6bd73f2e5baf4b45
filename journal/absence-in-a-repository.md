# When an object counts as absent from a repository

## Status

Current.

## Problem

A sweep deletes what no manifest reaches, and every call went by the repository's path. While the file system was remounted, the manifests listed as none ([L900](bugs/L900-a-remount-during-a-pruning.md)).
A bucket's gateway that has lost its own storage can answer the same way.

## Options

| Option | What it leaves open |
| --- | --- |
| Look for the label after each absence | The storage may return between the two |
| Give `object_store` the path `/proc/self/fd/N` | A call that was given up runs on in its thread, and N may be another file by then |
| `cap-std` | It refuses links that leave the folder, and an operator may have linked one VM's folder to another drive |
| The sweep stores a witness, and trusts only a listing that has it | A full repository takes no witness, and that is when pruning is needed |
| One handle and `openat`, 190 lines; and an absence is asked for twice, with a sight of the label between | Storage that goes away twice within three calls, or that shows the label and hides the rest |

## Decision

The last. The handle settles it for a folder. The second question covers buckets, and files that are moved away under the handle.
An absence costs three calls where it cost one. Ordinary work meets few, as when it lists a VM that has no backups yet.

A folder's `backups/` is made before any data and never deleted, so data without it is damage, and is kept. That covers a mount or a link below the repository.
A name that is listed counts, even if it can't be looked at.

Two listings are not confirmed, since to miss something there only costs work: that of the data, and that of a holder's own holds.

In a bucket that was not enough, since a gateway may show the label and hide the rest. So each VM has [a witness that stays](bugs/L900-a-remount-during-a-pruning.md), stored while there is room.

## What went wrong

L91's fix looked for the label once, as a backup ended. That guarded writes, and nobody asked the same of deletions.
