# A follower returned a deleted search for its request_id

Case: `history_deleted_request_id`. Found by a model testing request histories under faults.

## Symptom

After `arima_delete` through the leader, `arima_fit` with the same `request_id` through a follower returned the deleted model,
which lacked the newest rows.

## Cause

`submitSearch` and `waitForSearch` trusted the local state for a finished search, which never changes but can be deleted.

## Fix

Both read the catalog behind a barrier.

## Test

`FitServiceTest.followerDoesNotReturnASearchThatAnotherCoordinatorDeleted`.

## Cost

Two more read barriers for each search.

## Failed or rejected attempts

None.
