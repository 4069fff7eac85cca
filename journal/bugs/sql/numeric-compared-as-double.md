# A stored numeric equaled a longer number that rounds to it

**Found** while fixing [the storage of long numerics](numeric-digits-lost.md), and left as a known issue of 0.6.0.

**Symptom.** `WHERE id = 871687120000000011` matched the stored 871687120000000000, also in a DELETE, in a join with a `bigint`, and through a parameter.

**Cause.** The exact operand was converted to the column's double.

**Fix.** A stored double stands for its shortest decimal. A scan's `RankSet` compares that decimal with the bound where the two doubles are equal. Elsewhere `StoredNumerics`
replaces the exact operand by the neighbouring double on the side that the operator needs, or for an equality by a value that no row has. The comparison stays one of two doubles, so
joins and IN subqueries still hash, and it uses only casts and arithmetic that workers of 0.6.0 evaluate too.

**Rejected.** A text key for both sides would call Java for every stored row, and a new function would fail on the old workers of a rolling upgrade. An OR of equalities for an IN list
repeats the operand, and thousands of parameters would exceed the limit on an expression's length.

[A later fix](numeric-combined-with-long-integer.md) covers arithmetic and set operations, and replaces the casts by a function.

**Test.** `NumericComparisonTest`, against PostgreSQL, in scans, fragments and DuckDB.

**Cost.** Only a comparison of a stored numeric with a `bigint`, an exact numeric expression or a literal of over 15 digits changes. Its exact operand appears several times in the
expression, so a subquery there can run several times, and a row's value of over 15 digits passes through text. A join of 3 million rows with a `bigint` took 0.17 to 0.20 s against
0.13 to 0.16 s before (three alternating runs on a busy machine).
