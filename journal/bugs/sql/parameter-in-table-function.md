# A parameter in `generate_series` or `string_agg` was refused

Case: `clients_parameter_refused_in_function`. Found by a model testing the clients.

## Symptom

`FROM generate_series($1, $2, ...)` failed with 0A000 about a result column "unknown".

## Cause

DuckDB defers binding such a call until it has the value, and describes a placeholder column meanwhile. The check of the
translated query refused that column.

## Fix

The check is repeated with NULL for each parameter if DuckDB has deferred it.

## Test

`QueryExecutionTest.passesAParameterToAFunctionThatDuckDbBindsByValue`.

## Cost

One more binding when such a query is prepared.

## Failed or rejected attempts

None.
