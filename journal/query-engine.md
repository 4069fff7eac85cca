# Query engine

Times are medians at a psycopg2 client on loopback, with one coordinator and two workers on a 32-core machine whose
load average was 24 to 30. They are single series of runs, not alternated: trust the ratios, not the last digit.

## Problem

Analysts expect PostgreSQL's SELECT and its catalogs, but `SELECT * FROM arima_fit(...)` must cost almost nothing, run
its side effect exactly once, and leave hundreds of waiting sessions without effect on the others.

## How DuckDB is called

The plan was the JDBC driver (2.0.0.1) with Java table functions. A test of its streaming mode ruled it out.

| | JDBC, streaming | C API through `java.lang.foreign` |
|---|---|---|
| Error in the first chunk (`'a'::int`, out of memory) | Always "Invalid result set" | The real message |
| Cancel while fetching | `cancel()` returned and the query kept running | `duckdb_interrupt` stopped it |
| Array columns from a table function | No API | Yes |
| Writing a bigint, double or timestamp column | One call per value | One copy per vector |

Without streaming, a large result would be materialized first. So the driver's jar now only supplies the library. The
price is `sql.query.duckdb`, our own binding, where a mistake can crash the process.

DuckDB runs with `threads` equal to `external_threads`, so it has no threads of its own: each query runs on its session's thread, and callbacks
find their statement in a scoped value. One query cannot use several cores, which has not mattered: during a full scan,
six of eight stack samples were waiting for workers.

## Where functions run

DuckDB binds a table function at prepare and again at execute, and may scan it any number of times. So our functions do
not run inside it. The analyzer replaces each call by a scan of a numbered source; execution runs the sources in order
in Java, and only then connects to DuckDB. A waiting session holds a thread and no DuckDB state.

With 400 sessions blocked in `arima_fit` on one search, an aggregate over `arima_fits` took 4.6 ms, the same as with
none, and all 400 had their rows within 0.19 s of the first.

## Statement overhead

Twelve finished fits, 46 columns, 300 runs each. "New text" misses the plan cache.

| Query | Through DuckDB, new text | Plan cache alone | Projection without DuckDB alone | Both |
|---|---|---|---|---|
| `SELECT * FROM arima_wait(1)` | 10.7 ms | 4.7 ms | 4.3 ms | 0.65 ms |
| `SELECT status FROM arima_fits WHERE search_id = 1` | 6.2 ms | 2.0 ms | 2.7 ms | 0.40 ms |
| `SELECT * FROM arima_wait(1) ORDER BY rank` | 12.2 ms | 5.3 ms | does not apply | |

The first guess was that the cache alone would reach 1.5 ms. It did not, so plain projections now bypass DuckDB after
parsing. Sorting in Java would remove the last 5 ms, but would be a second implementation of SQL's ordering.

With 200,724 stored fits (nearly all failed ones, on a three-row table), the poll by `search_id` took 0.17 ms. The
same filter written so that it cannot be pushed down took 784 ms, and `status = 'running'` took 720 ms.

## Pushdown

5e7 shuffled rows, three runs each. The second column defeats pushdown by adding 0 to a column.

| Query | Pushed down | Streamed to the coordinator |
|---|---|---|
| `avg(value)`, `max(ts)` | 623 ms | 5,733 ms |
| `ORDER BY ts DESC LIMIT 10` | 55 ms | 5,414 ms |
| `ts BETWEEN 1000 AND 2000` | 62 ms | 5,663 ms |

A comparison becomes a key range by binary search over the keys with the comparison itself. That replaces a rounding rule
for each pair of types (`ts > 4.5`, a date against a timestamp, a bound beyond bigint).

## PostgreSQL's results

This was the first design, which [query-translation.md](query-translation.md) replaced. DuckDB's functions were
allow-listed, and those that differed were macros. A fixed list of queries, compared with a real PostgreSQL server, drove
these corrections.

- **Sums.** `sum(integer) / count(*)` truncates and `sum(bigint) / count(*)` does not, but DuckDB gives both sums one
  type. The first fix cast the sum in a macro overloaded on `min(x)`. It failed: DuckDB resolves an overload as if an
  aggregate argument were NULL. An overload of `date_trunc` had the same defect and was removed. The summand is now
  widened inside the aggregate.
- **`numeric`.** DuckDB has no unbounded decimal, so these values are doubles. To report the right column type, a
  variant of the query with decimals in those positions is described but never run.
- **Division.** With `integer_division` on, DuckDB cannot divide an interval. The syntax tree has no types, so after
  that error the compiler tries each division with the other operator.
- `LIKE` had no default escape character, negative subscripts counted from the end, and `round` on a double rounded
  halves away from zero.
- Fixed later, as seen in release 0.5.2: `round(random() * 3) NOT IN (0, 1, 2, 3)` was true for 316 of 1,000 rows, which is what one evaluation per
  list element gives. The macro for `round` was suspected first, and rewriting it changed nothing.

## Large queries

A `FROM` list of 20,000 tables ended the process with a segmentation fault in DuckDB's parser. A name with 20,000
qualifiers and a chain of 15,000 unions did not return either. Token-level limits now refuse these before parsing, and
session threads have 32 MiB of stack. Macros expand exponentially when nested (16 nested `nullif` calls took 10 s), so
the depth of catalog macros is limited to 8, and the text of a translated expression to 2 MiB. These limits cover the cases that were tried; [query-processes.md](query-processes.md) covers the rest.
