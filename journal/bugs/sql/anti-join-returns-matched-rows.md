# An anti-join returned the matched rows

**Found by** a model that tested 0.6.0: `sql_anti_join_returns_matched_rows`.

**Symptom.** `meters LEFT JOIN readings r ON ... WHERE r.meter_id IS NULL` returned every meter if the series column was an integer. A DELETE that used it removed them all.

**Cause.** In a join, a term of WHERE narrows its table's scan and also stays in the query, which is right only if it rejects NULL. `SeriesCondition` took NULL tests
too. The scan read no series, the join padded every row, and the term passed them.

**Fix.** `ScanCondition.bindTerm`, through which times, integer ids, value filters and the keys of system views pass, refuses in a join each term that NULL satisfies. Text ids,
`= ANY` and the conditions that are copied into views accept only comparisons that reject NULL; ALL is parsed as a negated ANY, which they do not take.

**Test.** `OuterJoinTest` generates joins of two or three relations with 18 kinds of condition on their keys. It compares each with PostgreSQL, with and without pushdown and fragments.

**Cost.** In a join, such a term no longer narrows the scan, even in an inner join.
