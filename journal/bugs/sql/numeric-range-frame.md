# A RANGE frame on a stored numeric lost the rows at its bounds

Case: `sql_numeric_range_frame`. Found by a model testing SQL.

## Symptom

`count(*) OVER (ORDER BY n RANGE BETWEEN 0.1 PRECEDING AND 0.1 FOLLOWING)` differed from PostgreSQL's for 133 of 2,000 rows.

## Cause

DuckDB adds the offset to the key in binary, where 0.7 + 0.1 is less than 0.8.

## Fix

Each row gets the offset for which the binary sum is the decimal bound, or the nearest value outside the frame.

## Test

`NumericArithmeticTest.rangeFrameHasDecimalBounds`.

## Cost

One Java call for each row and bound.

## Failed or rejected attempts

On paper: no DECIMAL type holds every key, such as NaN or 1e300.
