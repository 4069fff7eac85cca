# A replacing load rounded a numeric column

Found by a model that tested [the fix of numeric columns](numeric-rounded.md). Case: `recheckload_replace_rounds_numeric`. With a replacing option, 1234567890123456 was stored as 1234567890123460.
An append stored it exactly.

Cause: the staged column is `double precision`, whose cast to `numeric` keeps 15 digits, as in PostgreSQL. Fix: `StagedRows.moveRows` casts through `text`.

Test: `LoadCommandTest.replacementKeepsDigitsOfNumericColumn`. Cost: a conversion to text for each value of a `numeric` column in a replacing load, which was not timed.
