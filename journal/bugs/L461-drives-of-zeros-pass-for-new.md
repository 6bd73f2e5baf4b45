# L461: a node without its data folder overwrites drives that read as zeros

## Status

Fixed. For block devices, that holds once the cluster is at version 21.

## How it showed

All three nodes were stopped. One lost the files of its `data` folder, and its drives read as zeros, as they may behind a broken controller. At its start it labelled them, with no write-off, though they might have had the last copies.

## Cause

With no roster and no label, nothing on the machine tells it from a new one. It makes its pool before it has spoken to a controller.

## Fix

A start that finds no roster and no shard's root asks for a write-off before it labels anything, and says that it may be new.
A controller approves at once if its catalog is current and has never had the node. Otherwise the usual rule holds: the node's volumes must be whole elsewhere.

A node whose drives are all empty folders does not ask. It can overwrite nothing, and a folder's files show by their length whether they were ever written.
To ask there too would have made every salvage after two replaced disks need two more commands.

A controller of version 20 approves nothing for a node that it does not know, so a new node would wait for ever. At that version only a folder with long files and no label asks.

The node could have decided by itself, from whether the controller's directory lists it. That needs no new field, but a controller whose catalog is lost welcomes a node with an empty directory.
One case is past telling: the catalog is lost too, and no other node is up to show that. The cluster is then new to everyone.

## Tests

`a_node_without_its_data_folder_writes_nothing_to_drives_that_read_as_zeros` and `a_blank_block_device_is_used_at_once_by_a_new_node_but_not_by_one_that_has_had_replicas`.

## What a tester found

No way was found to label a drive that may hide a pool. On real processes, all three nodes lost their data folders while their drives read as zeros: once with two folders each, and once with loop devices.
In a third run two nodes did, and the catalog was lost too. Each time the nodes waited and wrote nothing, and the volume read right once the drives were back.
