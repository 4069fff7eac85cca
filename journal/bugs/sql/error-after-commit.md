# 57P03 was reported after a change had committed

Case: `history_refused_submission`. Found by a model testing request histories under faults.

## Symptom

With the other coordinators paused, `arima_submit` and `arima_cancel` failed with 57P03, which means that nothing changed,
although the search existed or was canceled.

## Cause

The functions read the catalog again after their record had committed, and the error of that read passed through.

## Fix

A function that commits a record outside the transaction tells its session. Until ReadyForQuery, the session reports any resource
error as 40003, with a message that names the change and the search id.

## Test

`SessionErrorTest`.

## Cost

`arima_fit` reports 40003 instead of 57P03 or 53000 when it fails while it waits.

## Failed or rejected attempts

None.
