# A view read other columns of a replaced table

**Found** by a model that tested [the bindings of views](views-bound-by-reader.md), with the case `recheckrows_view_reads_other_columns`.

**Symptom.** After `rates (price, tax)` was replaced by a table without `price`, the view `SELECT amount FROM rates r(amount)` returned another column.

**Cause.** A missing column was left out of the visible ones, which shifted the aliases. An empty list of visible columns meant all.

**Fix.** `ViewExpansion.listRemainingColumns` fails with `42703` if a column that an alias names is missing, or if none remains.

**Test.** `ViewTest.refusesToReadAnotherColumnAtThePositionOfAMissingOne`.

**Cost.** A view that only counts rows also fails if the next table has none of the columns.
