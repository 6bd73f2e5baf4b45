# W295: an import or a restore that spanned a rebuild left an empty volume

## How it showed

It was found by reading. The creation gets no answer, the catalog is rebuilt, and the repeat gets 409. The command says that the name exists, and leaves its own empty volume under it (A8, N16).

## Cause

Only the catalog knew a volume's `creator`.

## Fix

The volume's label has it, and a rebuild takes it from there.

## Tests

`a_creation_can_be_repeated_by_its_creator_alone_after_a_rebuild`

## Cost

It needs version 20: a field of the label.

## What a tester of the fix found

After finalising and a rebuild, the creator can repeat its creation, and another gets 409.
