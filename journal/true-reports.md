# True reports: counts are sets, and waits ask those who know

**Status:** current.

## Problem

Commands said what was not so. The first six and the last were shown by running them, and the others by reading for the same mistakes.

| | What was said | Cause |
| --- | --- | --- |
| W82 | A backup to a URL was done | It went to the local folder `s3:` |
| W83 | An archive was imported | Whatever was not known was raw |
| W84 | A node had caught up | The wait used the cluster's count of degraded volumes, and dropped it if any node was down |
| W85 | 536 volumes wait, of 300 | Reports listed 64 volumes, and repeats beyond those were added up. Old and new targets were added up too |
| W88 | 17 of 30 are served, with two of three nodes dead | A target with no majority counted |
| W89 | A moved or dead volume was as before, and a dead controller's cluster "ok" | The page asked once, and kept its title |
| W90 | A healthy volume has no majority | A leftover replica's word was outweighed only if the volume was degraded |
| W91 | 50 migrations, kept replicas or waiting clones were all; an estimate of stranded volumes was a count | Samples were shown as wholes |
| W92 | A revoked host is down, for good | Only the warning left it out |
| W93 | A former leader had moves under way | Its gauge kept the last value |
| W94 | A dead node's drives are active | Its last report was shown as the present |
| W95 | On the page, a removed node has space, a sick one is up, and an unavailable volume is empty and unowned | Its rules differed from the command's, and defaults were shown as facts |
| W96 | 123 volumes have no majority, of 104 | They were deleted while a node was away, and only the first 50 were looked up |

## Options

The sizes are computed, and none but the chosen ones was built.

| For counts | Exact | Cost at 40,000 volumes |
| --- | --- | --- |
| Extrapolate better from 64 | No | None |
| One replica of each volume speaks for it | No: none knows which others the controller hears | None |
| Ask every target, for each status | Yes | 40,000 requests, each second that a page is open |
| **Reports list every volume** | Yes | 5 bytes for each served volume, or 200 kB a second for a controller; 3 more for each troubled replica |

For `undrain`, a node's own report can't do: a replica doesn't know what it has missed. The targets' reports don't say which replica is behind.

## Decision

- **Counts.** Each is the size of a set ([`members/tally.rs`](../crates/control/src/members/tally.rs)), which `status` and the metrics share. A volume is unavailable only if
  no target serves it. That removed `tally_without`, `Fleet::total` and the sums over nodes. Longer lists need no new format, but the list of served
  volumes is version 19's. Until then a handover may count twice for a second, and a controller asks the targets ([W296](bugs/W296-no-majority-before-finalising.md)). The count of stranded volumes is still an estimate beyond 50, and says "about".
  The metrics read no catalog, so they count deleted volumes for the second or two until a returning node has erased them.
- **`undrain`** has a controller ask the target of each of the node's volumes, in order of id and with a cursor. A volume with no target is not known to have caught up.
- **The page** keeps each part true by one function, `follow`, which takes the part away if its answer fails or is late. Snapshots are asked for less often, since
  that makes their targets go through their maps.
- **URLs** are refused in one place, for every argument whose type is a path, so a new command can't forget to.
- **Archives** are refused by their first sector or their name, and not unpacked: a guest chooses how its disk begins, so contents must never pick a decoder.

## What went wrong

- The first fix of W88 believed each target. With one node dead and one rebooted, it said that 56 of 104 were served, and none was: a target counts a replica that is in doubt towards its majority. Volumes that wait so are now taken out.
- `--format raw` first seemed a good way to insist. But it is what a user would say of `disk.raw.xz`, so a file that is both named and made like an archive is refused anyway.
- Refusing any colon before the first slash, as `scp` reads it, would have refused folders that are named for the time of day.
