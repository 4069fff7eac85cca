# A search read a sorted block beside its merged copy

Case: `history_merged_sorted_block`. Found by a model checking histories of requests.

## How it showed

For about 10 s after a correction during a load, fits failed with "fetched 1020 rows for a range, expected 682".

## Cause

A sort stayed shared for a minute after its commit. A merge had meanwhile rewritten one of its blocks with a later commit order, which
the tombstone of the shared layout does not hide.

## Fix

Once its transaction is closed, a sorted block is used only while the table still lists it. That also excludes the blocks of an aborted
sort.

## Tests

`DerivedStateTest.sortedBlockIsNotReadBesideItsMergedCopy`.

## Cost

None.
