# Small faults that clients met

No script, except `clients_odbc_options`. Models found these while they tested the clients, or by reading.

## Symptom

- `CREATE USER public` succeeded, although GRANT reads that name as every user.
- A terminated TLS 1.2 session got no 57P01.
- `arima_delete(1.4)` deleted search 1.
- An `interval[]` parameter with mixed signs was refused.
- psqlODBC crashed in SQLProcedureColumns, whose query calls `has_function_privilege`.
- `1::foo.int4` was 1, `to_regclass('PUBLIC.t')` was NULL, and `'pg_tables'::regclass` said that the view does not exist.

## Cause

The name was not reserved. Java's TLS 1.2 closes both directions when the input ends. A function's arguments took assignment
casts. DuckDB, not `PgType`, parsed the array's elements. The function was missing. A type's schema was not read, that of a
`regclass` was matched in lower case only, and system views have no oid.

## Fix

`public` and the keywords for the current user are reserved. A TLS session polls for its termination instead of shutting its
input. An integer argument must be a whole number. The elements are parsed in Java. `has_function_privilege` is true.
`UseDeclareFetch=1` needs WITH HOLD cursors, and gets 0A000, as in 0.4.0. So do a type of another schema and the oid of a system view.

## Test

`WriteStatementTest.refusesAUserNameThatGrantWouldMisread`, `ConnectionSecurityTest.terminatedSessionIsToldSoOverTls12`,
`QueryExecutionTest`, and `queries.sql` of `DifferentialQueryTest`.

## Cost

An idle TLS session wakes four times a second. A terminated session that is blocked on a write is closed after 5 s instead of 1 s.

## Failed or rejected attempts

None.
