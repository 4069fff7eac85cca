# A join returned the values of another column

Case: `sql_outer_join_subquery_shifts_columns`. Found by a model testing SQL against PostgreSQL 15.

**How it showed.** After an outer join with a subquery in `ON`, a join by inequalities returned other columns than the selected ones, without an error. If their types differed, it failed with XX000.

**Cause.** It also occurs in DuckDB 2.0.0.1 alone, the newest release that was available. The subquery adds a column to the outer join, and the later join apparently reads its input at the indexes that exclude it.

**Fix.** `FromTranslator` makes such an outer join a subquery with an explicit select list.

**Test.** `QueryPlanningTest.rangeJoinReadsTheColumnsOfAnOuterJoinWithASubquery`. Of 1,311 generated joins, some had given wrong rows and 40 an internal error. Now none does. As before, DuckDB refuses 84 of them, with a subquery in the condition of a LATERAL join.

**Rejected.** Disabling an optimizer: with four of them, that caused the shift in a query that had been right.

A first version selected a converted `USING` column as a column of its own, so grouping by its sources failed with 42803 (`sql_projected_join_group_by_using`, found by a model testing the fix). Test: `groupsAMergedColumnByItsSourcesAfterAnOuterJoinWithASubquery`.

**Open.** `WHERE` no longer guards the condition of such a join, so a cast or division there can fail on an excluded row (`sql_projected_join_guarded_condition`). The fix is kept, since the old bug gave wrong answers. No fix of this error was tried. `whereGuardsTheConditionOfAnOuterJoinWithASubquery` is expected to fail.
