# L16: backups, exports and imports that overlapped or lost their terminal

## How it showed

Of two overlapping backups, one exited with 0 and left an empty file. Tests then showed the same of two exports to one file, that two imports shared one volume,
that the first backup to end closed another's export, and that SIGHUP left a half-written import.

The review that made the list found it.

## Cause

All runs used one `.partial` name, and renamed it over whatever was there. A creation may be repeated, so each import took the volume for its own. SIGHUP was not caught.

## Fix

- Each run makes a partial file of its own, has it written through its descriptor, and names it with a rename that replaces nothing.
- Backups of one snapshot on one host take turns, and close only the export that they opened.
- An import gives a `creator`, and gets 409 for a volume that another has made. It deletes only that volume's id.
- SIGHUP is handled like SIGINT, from before the volume is made, unless the command runs under `nohup`.

Nothing can clear up after SIGKILL. That import never reports success, and its attachment's name says that it is unfinished.

## Tests

All of `copies.rs`.

## Cost

A field in the call that creates a volume, and in the catalog. A `.partial` file that a killed run leaves is no longer overwritten by the next, and must be deleted by hand.

## Review

By reading: drafts, the backups' turns, and an import's clearing up at each step and signal. The tests were rerun. No loss was found.
A backup that is killed leaves its export open, and later backups take that for somebody else's, so it needs `baton snapshot unexport`.
