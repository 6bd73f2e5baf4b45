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

Not yet reviewed.
