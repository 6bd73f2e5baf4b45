# W122: `import --snapshots` kept a deleted disk's data

A tester of backups replaced a disk by a smaller one of the same name, which later grew. The imported chain had the first disk's data where the last snapshot had zeros.

**Cause.** Each link was written over the one before. A smaller link hides whatever lies beyond its end, and that was not written.

**Fix.** That range is zeroed. If an earlier link is larger than the volume would be, the import is refused at once, and names the `--size` that would do.

**Test.** `each_link_of_a_chain_is_imported_as_it_was_whatever_the_sizes_before_it`.

**Cost.** One more request for each link that is smaller than the one before.

## What a tester of the fix found

The change was only read, and nothing seemed wrong.
