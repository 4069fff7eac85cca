# Clustering deleted rows that a stale plan counted as absent

Case: `storage_stale_plan_deletes_rows`. Found by a model testing storage and compaction.

## How it showed

A paused leader returned after a recovery and later led again. Its next clustering deleted 500 acknowledged rows, without an error.

## Cause

The cache of plans lived as long as the process and compared table id and version, which the recovered catalog had used again.
Clustering wrote a tombstone over every range that the plan called empty, without reading it.

## Fix

`Maintenance` discards plans and shared sorts when an epoch ends. Independently, each compaction counts its empty ranges again on the
workers (`KeyCounter`), and fails and drops the plan if one has a row. Workers already compared the other ranges' rows with the plan. A
merge's row count is now checked against the manifest: exactly for sources without deletions, and as an upper bound for the others.

## Tests

`DerivedStateTest.rangeThatAStalePlanCountsAsEmptyKeepsItsRows` and `plansAndSortsEndWithTheirEpoch`.

## Cost

One more round of key counts for each clustering, on the blocks that span an empty range. A coordinator that leads again counts its
tables again.
