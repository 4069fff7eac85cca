# A bigint column equaled a stored numeric that it only rounds to

**Found** by a model that tested [the exact comparisons](numeric-compared-as-double.md), with the case `recheckrows_bigint_matches_rounded_subquery`.

**Symptom.** `WHERE meter_id = (SELECT n FROM ...)`, with a stored `numeric` of 871687120000000000, also matched 871687120000000011, and a DELETE removed both rows.

**Cause.** A scan evaluates an uncorrelated subquery as a constant, which had the type that a client sees, `double precision`. So the scan rounded the column.

**Fix.** `Compiler.compileConstant` gives such a constant the type `numeric` and its shortest decimal.

Arrays, set operations and arithmetic were [fixed later](numeric-combined-with-long-integer.md).

**Test.** `NumericComparisonTest.comparesWithASubqueryOfAStoredNumeric` and `deleteKeepsARowThatOnlyRoundsToTheSameDouble`.

**Cost.** One conversion for each execution of such a subquery.
