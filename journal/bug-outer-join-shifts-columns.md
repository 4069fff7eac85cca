# A join returned the values of another column

Case: `sql_outer_join_subquery_shifts_columns`. Found by a model testing SQL against PostgreSQL 15.

**How it showed.** After an outer join with a subquery in `ON`, a join by inequalities returned other columns than the selected ones, without an error. If their types differed, it failed with XX000.

**Cause.** It also occurs in DuckDB 2.0.0.1 alone, the newest release that was available. The subquery adds a column to the outer join, and the later join apparently reads its input at the indexes that exclude it.

**Fix.** `FromTranslator` makes such an outer join a subquery with an explicit select list.

**Test.** `QueryPlanningTest.rangeJoinReadsTheColumnsOfAnOuterJoinWithASubquery`. Of 1,311 generated joins, some had given wrong rows and 40 an internal error. Now none does. As before, DuckDB refuses 84 of them, with a subquery in the condition of a LATERAL join.

**Rejected.** Disabling an optimizer: with four of them, that caused the shift in a query that had been right.

**Cost.** After such a join, a `USING` column that needed a cast is no longer an expression of its source column, so grouping by the source does not group it.
