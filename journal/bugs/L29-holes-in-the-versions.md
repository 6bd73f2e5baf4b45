# L29 to L31, W25: holes in the version machinery

## How they showed

None has shown in a cluster, since there is only one version so far. Each would have with the next.

| Id | The hole | Who found it | The fix | The test |
| --- | --- | --- | --- | --- |
| L29 | An older build took a record of a later version for damage, and gave up the shard. Only the labels kept it from reading one. | The author of [H15](H15-finalising-waits-for-labels.md)'s fix, by reading | A start refuses such a log, untouched. A build that knows the version rises to it, whatever the labels say. | `a_record_of_a_later_version_stops_the_start…`, `a_node_that_has_missed_its_labels…` |
| L30 | A host could speak a later version than the node. The target would apply a new field that its log and its followers dropped. | The review that made the list | A host speaks a version on a connection only once the other end has. One that does so sooner is cut off. | `a_host_cannot_speak_a_version_that_the_node_has_not_come_to` |
| L31 | The samples pinned encodings, and not what a record does. Replicas on two builds could have drifted apart unseen. | The same | `histories.txt` pins the outcomes and states of random histories, with every kind of record. | `the_effects_of_records_match_the_samples` |
| W25 | A folder of version 17 that had lost its `baton.toml` was labelled as 18, which shut out the build that could read it. A host's was then used. | A maintainer | A folder gets its label only once its data has been found to be of a known version. The directory's file now begins with a mark. | `a_folder_a_drive_and_a_catalog_of_version_17…` |

New stores in the simulator and in tests now begin at the newest version, and not the oldest.

Three holes are closed only by a rule in [VERSIONS.md](../../docs/VERSIONS.md), since no code can know what a later version will add: a host may stamp an earlier version, configs refuse unknown keys,
and no test rolls between two real releases. The simulator does not finalise in mid-run.

## Cost

The directory's format has changed. A controller whose folder has no label reads its embedded catalog into memory once.

## Review

After finalising, a tester put back or removed the `baton.toml` of a node, a host and a controller, and started the older build. The node and the controller refused to start, and the host could reach nobody. The newer build then served the data, and mended each label.
A cluster whose folders had all lost their labels came back whole. Of 120 kills during a first start, 43 left files with no label, and each next start worked. Nothing was found.
L29's refusal of a log (here the drives' labels came first) and L30 were judged by reading only, and L31's histories were not reviewed.
