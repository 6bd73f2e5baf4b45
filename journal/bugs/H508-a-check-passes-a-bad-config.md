# H508: `node check` passes a config that no start would

## How it showed

It passed a capacity of 4000 and a missing drive. `capacity = "4T"` got "expected u64", and sectors of 8 KiB got "Invalid argument". Racks `r1` and `R1` counted as two.

## Cause

The check looked only at the config and the certificates.

## Fix

It looks at the drives too, and creates nothing on them. A start still goes on without a missing drive. One config can't show two spellings of a rack, so `status` warns of those.

## Tests

`join_takes_the_drives_and_a_check_finds_what_a_start_would` and `status_tells_of_racks_whose_names_differ_only_in_case`.
