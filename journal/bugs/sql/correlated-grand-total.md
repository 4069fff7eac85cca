# A correlated grand total over no rows was wrong

Case: `sql_correlated_rollup_empty_total`. Found by a model testing SQL against PostgreSQL 15.

**How it showed.** For an outer row without input rows, the grand total of a correlated ROLLUP had a NULL `grouping()`. DISTINCT dropped the row, a window function could be wrong, and a repeated empty set gave one row.

**Cause.** DuckDB apparently derives that row from the padding of an outer join, and restores only its counts.

**Fix.** `SelectTranslator` refuses a correlated query that has an empty grouping set beside others, with 0A000.

**Cost.** The refusal includes forms that were right, such as a plain list of keys and aggregates. Refusing only the forms that were seen to fail was rejected, since an enclosing query can apply the same operators.

The same case showed that PostgreSQL expands a set-returning function after a sorted DISTINCT ON, unless a key has one, and DuckDB before it. That form is refused too. A first version searched the keys for an item's SQL, which refused right queries and missed a wrong one (`sql_distinct_on_set_returning_check`).

**Tests.** In `QueryPlanningTest`: `refusesACorrelatedGrandTotal`, `computesOtherTotalsInALateralQuery` and `refusesDistinctOnThatPrecedesASetReturningFunction`.
