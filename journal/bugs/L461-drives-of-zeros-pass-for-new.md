# L461: a node without its data folder overwrites drives that read as zeros

## Status

Open. It was an admitted limit.

## How it showed

All three nodes were stopped. One lost the files of its `data` folder, and its drives read as zeros, as they may behind a broken controller. At its start it labelled them, with no write-off, though they might have had the last copies.

## Cause

With no roster and no label, nothing on the machine tells it from a new one. It makes its pool before it has spoken to a controller.

## Fix

None yet. The catalog knows that the name has had replicas. A node could ask before it labels its first drive, and treat that answer as a write-off.
That changes how every new or emptied node starts, also while no controller runs.

## Tests

`a_node_without_its_data_folder_writes_nothing_to_drives_that_read_as_zeros` shows it.
