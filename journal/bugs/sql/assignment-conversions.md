# INSERT converted numbers by other rules than a cast

Case: `sql_insert_numeric_conversions`, and the check `computed_time_out_of_range` of `review_unchecked_paths`. Found by a model
testing SQL, and one reviewing the code.

## Symptom

INSERT stored 28 for the numeric `0.285 * 100`, 2 for a stored numeric 2.5, and 0.10000000149011612 for a real 0.1 in a numeric
column. CREATE TABLE AS turned a numeric column into a plain double. Computed times beyond the year 9999 were stored, and the
export of their table could not be loaded.

## Cause

A stored numeric reached `Casts` as `float8`, the target column was taken for `float8` too, and `Casts` lacked the rounding of the
query translator. Only the parsers checked the range of times.

## Fix

A result column says whether it is a stored numeric. `RowAssembler` casts to the declared type, and checks the range of times.
`Casts` holds the rounding rules, which the query functions call too. It also trims a `character` value, as the cast does.

A literal with an offset can give a `timestamptz` within a day of the years 1 to 9999, and a zone can move an ordinary one there, so
its text has the year 10000 or `BC`. The parser now reads those forms, within the range that the binary format accepts.

## Test

`AssignmentTest`.

## Cost

A `float8` that INSERT assigns to a numeric column keeps 15 digits, as in PostgreSQL.

## Failed or rejected attempts

None.
