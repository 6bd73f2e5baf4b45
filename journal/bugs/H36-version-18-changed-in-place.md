# H36: a cluster from an earlier commit of version 18 was not refused by name

## How it showed

The outside check started a newer build on a cluster that 48e5a11 had made. Each node took its intact drives for damaged, all I/O was held, and `status` advised a write-off. Going back to the old build lost nothing.

## Cause

All of these fixes share one version, whose formats change in place until it is released.

## Fix

A data folder's label has an `edition` too. One without the present edition is refused by name, with the way across, before any drive is opened.

## Test

`a_folder_of_an_unreleased_form_of_version_18_is_refused`.

## Cost

One more line in `baton.toml`. Until the release, whoever changes a format on disk must raise the edition.

## Review

A tester started this build on a cluster of 682cfb3. All six members refused by name, no file's size or time changed, and the old build then read everything back.
The other way is not refused, since the old build ignores the edition: it takes the new drives for damaged, and advises a write-off. Going forward again lost nothing. Only a new `format` would stop that build.
