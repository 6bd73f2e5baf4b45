# H231: after its folder is emptied, an agent saves exports into deleted files

## How it showed

A running agent's folder was emptied. A later attach got 200, and was gone after a restart with no controller. A tester of NBD clients found it.

## Cause

The agent kept both files open for life. The directory of nodes, without which exports are of no use, was written only when it changed.

## Fix

Each save opens its file by its path. Once a second, and before each confirmation, the agent looks for its latest save, and makes it again if it has gone. A save also writes the directory if that has gone.

## Tests

`a_running_agent_whose_folder_is_emptied_saves_old_and_new_exports_again`.

## Cost

A few system calls for each save, off the I/O thread.

## What a tester of the fix found

Its case passes. Nothing more was tried.
