# A draining worker left `arimadb_segments` before its blocks had moved

Case: `operator_draining_worker_leaves_view`. Found by a model testing the operator's procedures.

## How it showed

After a restart of the coordinator, an unreachable draining worker had no row, which is the documented signal to remove it. Doing so
lost tables.

## Cause

The view listed the segments of the last heartbeat that this process had received.

## Fix

A worker without a heartbeat has one row, with NULL for the segment and its sizes. So a worker leaves the view only when the catalog
removes it, which the catalog refuses while it holds a replica.

## Tests

`ClusterViewsTest`.

## Cost

None.
