# L25: a new catalog's folder, and an exported image's, were never flushed

## How it showed

On a file system that keeps only what POSIX promises, a power cut took a new controller's whole catalog. A test then showed the same of an exported image, and of a backup in a new folder.

The review that made the list found it.

## Cause

A file's name is durable only once its folder has been flushed, and a new folder's only once its parent has.

## Fix

The folders of the catalog, of `catalog.mark` and of an image are flushed. `create_folder` flushes the parent of each folder that it makes. Backups, credentials,
`/etc/baton`, data folders and drives' folders are made with it.

## Tests

- `a_new_controllers_catalog_survives_a_power_cut`
- `an_image_and_a_backup_in_a_new_folder_survive_a_power_cut`

## Cost

A few flushes at a start, and one for each file that is exported.

## Review

By reading: each place that makes a folder. Those that don't use `create_folder` are for sockets, links, manuals, samples, the benchmark, `baton up` and a drive's folder within `data`. Both tests were rerun. Nothing was found.
