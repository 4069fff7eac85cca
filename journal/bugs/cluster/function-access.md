# Functions ignored READ ONLY and their transaction's writes

Case: `sql_read_only_deletes_models`, `analyst_own_writes_ignored`. Found by a model testing SQL, and one testing the analyst's
functions.

## Symptom

`arima_delete` removed models in a read-only transaction. Forecasts from the newest rows, backtests and diagnostics silently
omitted the writes of their own transaction.

## Cause

Each function made its own checks, and most had none.

## Fix

Every `SqlFunction` declares a `FunctionAccess`: whether it changes state, and which table's committed rows a call reads.
`FunctionSource` enforces it before the body runs, with 25006 or 25001. A GRANT no longer counts as a write to the table.

## Test

`FunctionAccessTest`.

## Cost

`arima_fit` and `arima_submit` store a search, and so fail in a read-only transaction. A function of a `fit_id` that reads rows
takes one more read barrier.

## Failed or rejected attempts

None.
