# `float8[]` was refused as a column type

No script. Found by a model fixing SQL.

The manual lists `float8` as an alias and `double precision[]` as a column type, but CREATE TABLE refused `float8[]` and `int[]` with 0A000.
`PgType.findByName` knew each array only by its full name. It now looks up the element type.
Test: `WriteStatementTest.acceptsArraysOfTypeAliases`.

A model testing that fix found that INSERT refused `ARRAY[0.1]` for such a column with 42804, although the explicit cast works. Only a function's
arguments were cast element by element; `Casts.castValue` now does it for all callers. Test: `AssignmentTest.convertsAsTheExplicitCast`.
