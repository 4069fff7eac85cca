# An unchanged table was rewritten without end

Case: `storage_endless_rebalancing`. Found by a model testing storage and compaction.

## How it showed

Beside an added worker whose writes fail, 16 compactions committed in 70 s.

## Cause

Other workers took over the ranges that were to move, so the compaction succeeded, and the next one started at once.

## Fix

A moved range is sorted only by its planned worker. A failed move backs off from 1 minute to 1 hour, separately from the clustering of
new rows.

## Tests

`CompactionSizeTest.failedMoveRewritesNothingAndIsNotRepeated`.

## Cost

A slow new worker gets no help with its share.
