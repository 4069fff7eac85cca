# A correlated aggregate of no rows lost its row

No script. Found by a model looking for siblings of [the correlated grand total](correlated-grand-total.md).

**How it showed.** `LATERAL (SELECT min(ts) FROM ... UNION ALL SELECT max(ts) FROM ...)` returned nothing for an outer row without matches, where PostgreSQL returns two NULLs. DISTINCT and the other set
operations lost the row too. A window function, a subquery or `unnest` above the aggregate gave NULL.

**Cause.** If the aggregates and the select list all propagate NULL, DuckDB plans an inner join of the groups with the outer values. The padding of the outermost join restores the row only if no other operator lies between them.

**Fix.** `SelectTranslator` wraps the first column of such an aggregate query in `coalesce(..., NULL)`, which makes that join an outer one.

**Test.** `QueryPlanningTest.correlatedAggregateOfNoRowsHasARow`.

**Cost.** The distinct outer values are kept in memory.

**Failed attempt.** With the wrapper on every correlated aggregate, a plain `(SELECT max(k) FROM t WHERE k = i)` on 5e7 values exceeded the memory limit. That form was right, and has no wrapper.
