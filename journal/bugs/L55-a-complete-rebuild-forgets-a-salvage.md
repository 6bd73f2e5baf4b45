# L55: a rebuild that passed for complete forgot a salvage

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester salvaged a volume on one node, attached it again, and lost that node with the catalog. The two old replicas returned, and `catalog rebuild` needed no flag. It closed the running VM's export, and a new attachment read the old data.
When the node came back, the catalog stayed wrong, and lacked a later snapshot.

## Cause

Two old replicas confirm their own history. The host's export showed a later one, and nobody compared them. A node that returned was not asked for its salvages.

## Fix

- With a node absent, an export under a generation that its volume's log has never had makes the rebuild incomplete.
- A returning node that knows of a salvage which the catalog lacks calls for another rebuild.

A volume that no host exports has no witness until that node returns. That is [L37](L37-a-rebuild-forgot-a-salvage.md).

## Tests

`a_rebuild_is_incomplete_if_only_a_host_shows_that_an_absent_node_has_a_later_history` and `a_node_that_brings_a_salvage_back_calls_for_another_rebuild` failed without the fix. The tester's script passes in both forms.

## Cost

Such a rebuild waits for the node, or for `--accept-incomplete`.

## Review

A tester reran the first scripts (running VM, new attachment, removed node), which pass. With `--accept-incomplete` the VM kept its export, and one more rebuild at the node's return mended everything. 34 rebuilds without one node, each after a kill among attaches, added disks, migrations, connections and snapshot exports (about 15,000 calls), were all complete, and no catalog was condemned at the node's return. None was condemned twice in any run.
It broke in three ways. If the VM's host is away for the rebuild, its export is closed on its return and the old data is served; a second rebuild after an accepted one overlooks the host too (L58). A snapshot export that was deleted while its agent was down gets an ordinary rebuild refused (H69). A further salvage gets the count of the forgotten one, so the returning node is not heeded (L59).
