# H19: an embedded catalog stayed broken after a full disk, or a kill at its creation

## How it showed

After its disk had been full for a moment, every change got 503 until the controller was restarted. After a kill or a power cut in its first start, it never started again.

The review that made the list found it.

## Cause

redb refuses everything after one I/O error, until it is opened again. It also refuses a file whose creation was cut short.

## Fix

After any error the file is closed, and opened again every half second until a commit to it succeeds. The catalog is then judged as after a start, since it may have gone back meanwhile.
A new file is made under another name, and renamed when it is whole.

## Tests

- `an_embedded_catalog_works_again_once_its_full_disk_has_room`
- `a_controller_starts_again_whenever_the_power_failed_in_its_first_start`

## Cost

While the file is closed, reads of the catalog get 503 too.

## Review

By reading only. An error from an older handle closes no newer one, opening is tried until the old handle is gone, and the guard is tripped before the file is used again. The folder is flushed after the rename. Nothing was found.
