# `fit --sequential` started one date before the cluster

Case: `fit_sequential_date_bound`. Found by a model testing the clients. With a `date` column and `--time-from '2024-02-01 12:00'`,
the cluster started on 2 February, and `--sequential` on 1 February.

The command had its own parser of bounds, which truncated to the date. Both now call `ColumnTypes.parseBound`.
Test: `SearchOptionsTest`. The fix has no cost.
