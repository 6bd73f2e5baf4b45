# K4: `replace-authority --force` reports success and leaves the leaked key in force

## How it showed

A replacement of authority 1 by 2 was waiting for a dead host when key 2 leaked. `--force` retired only 1, and exited with 0.

The review that made the list found it.

## Cause

The command joined a replacement that was under way, with or without `--force`.

## Fix

With `--force` it ends that one, and then replaces its result too. For the second it trusts the newer authority itself, which its own `ca.pem` may lack. Members that kept up with the first get 15 s for the second, however short `--timeout` is.

## Tests

`a_forced_replacement_ends_the_leaked_key_even_while_an_earlier_one_waits…`.

## Cost

The command then takes up to twice as long. A client whose `ca.pem` is from before the first replacement stops working at once.

## Review

By reading, and the test was rerun. Nothing was found.
