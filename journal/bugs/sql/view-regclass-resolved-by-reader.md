# A regclass literal in a view named its reader's temporary table

**Found** while [binding a view's names](views-bound-by-reader.md).

**Symptom.** `'t'::regclass` and `pg_table_size('t')` in a view meant a temporary table `t` if the reader had one.

**Cause.** A macro resolves the literal when the query runs, with the session's search path.

**Fix.** `ViewExpansion` adds the schema `public` to such a literal, unless it is qualified, a number or the name of a system catalog. That also holds for stored views.

**Test.** `ViewTest.bindsARegclassLiteral` and `bindsEveryFormOfARegclassLiteral`.

**Cost.** One more pass over a view's syntax tree. A view's literal can no longer name a temporary table.
