# A function's argument saw other rows of a WITH query

Case: `function_argument_repeats_cte`. Found by a model testing SQL beside concurrent fits.

With the newest fit in a WITH query, a row had one fit's id and another's backtest. With `random()` in it, `time_from` and `time_to` came from different draws.
Each argument runs as a query of its own, before the statement's query, and evaluates the common tables again. Tables have one snapshot, but each scan of a view read the present state.

A reference to a view now reads its state once in an execution, at its first scan. `VolatileCommonTables` refuses, with 0A000, a volatile common table that more than one of
a statement's queries reads. Keeping the rows of common tables in the coordinator was rejected, since their number has no bound.

Tests: `argumentReadsTheSameFitsOfACommonTable` and `refusesAVolatileCommonTableThatWouldBeEvaluatedTwice` in `StatementSnapshotTest`.

Cost: a statement keeps the state of each view that it has read until it ends.
