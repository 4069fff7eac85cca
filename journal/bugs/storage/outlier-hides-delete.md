# One early row hid a large DELETE from compaction

Found by a model reviewing the design; it has no case.

## How it showed

With one row dated 1970, 4,001 rows stayed stored for 17 visible ones.

## Cause

The deleted share of a block was sampled at evenly spaced times, nearly all of which fell into the gap after that row.

## Fix

A base block is also rewritten when the plan's exact count shows that a quarter of its rows are gone. A table under a sixteenth of a
chunk has no plan, and keeps the estimate: counting it after each DELETE would cost more than its deleted rows do.

## Tests

`CompactionTest.outlierDoesNotHideALargeDelete`.

## Cost

None.
