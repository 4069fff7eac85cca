# Binary COPY stored a numeric zero as 1.39e-309

Case: `clients_binary_numeric_zero`. Found by a model testing the clients.

## Symptom

ADBC's zeros in a `decimal128(12,4)` column passed the filter `demand > 0`.

## Cause

A numeric column accepts the binary formats of both `numeric` and `float8`. An 8-byte field was taken for a numeric only if its
weight was 0, and the driver sends -1.

## Fix

Only the digit count and the sign field decide.

## Test

`WriteStatementTest.copiesEightBytesAsANumericOrADouble`.

## Cost

One in 4,096 of the doubles between 2.2e-314 and 1.4e-309 is now read as a numeric, in a column declared numeric.

## Failed or rejected attempts

None.
