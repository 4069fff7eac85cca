# Valid forms of TRUNCATE, UPDATE and DELETE were syntax errors

**Found by** models that tested 0.6.0.

| Symptom | Cause | Fix |
|---|---|---|
| TRUNCATE through postgres_fdw failed | The parser lacked `CONTINUE IDENTITY` and `RESTART IDENTITY` | Both are accepted. No table has a sequence |
| `DELETE FROM ONLY t` and `UPDATE ONLY t` looked for a table named `only` | The same | `ONLY` is accepted, also by TRUNCATE |
| `DELETE ... WHERE ts = CASE WHEN true AND ts < 9 THEN 8 END` failed with `42601` | `DeleteParser` split the condition inside the CASE | A condition with a CASE goes to the query engine |
| `WITH ... UPDATE` and `WITH ... DELETE` failed with "Only SELECT statements can be serialized to json" | DuckDB's message was passed on | The error names the form, and advises a subquery |

**Tests.** `WriteStatementTest.acceptsTheTruncateOfPostgresFdw`, `acceptsOnlyAndACaseExpressionInABound` and `QueryExecutionTest.namesACommonTableBeforeAChangeAsUnsupported`.

**Cost.** A DELETE whose time bound is a CASE outside parentheses reads the rows that it deletes.
