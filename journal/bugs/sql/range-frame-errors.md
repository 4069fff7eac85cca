# Two RANGE frames lacked their errors

No script. Found by a model fixing SQL, and by one testing its fixes against PostgreSQL 15.

`RANGE NULL PRECEDING` and `GROUPS NULL PRECEDING` returned rows, since DuckDB reads such an offset as the current row. Every offset
that is not a literal is now checked, and NULL fails with 22004, as in PostgreSQL. A query without input rows still succeeds.

A subquery or catalog function in the key of a RANGE frame failed with `XX000`, since DuckDB copies that key and cannot copy a
subquery. It now fails with 0A000, as does a volatile key. The error is mapped from DuckDB's message, because a check of the syntax tree would
also refuse the keys that work, such as an aggregate of a subquery.

Tests: `queries.sql` of `DifferentialQueryTest`, and `rangeFrameRefuses*` in `NumericArithmeticTest`. The expected-failure test that
required a result for a subquery as the key now requires 0A000.
