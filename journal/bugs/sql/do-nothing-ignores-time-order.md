# DO NOTHING stored the wrong row of a key

**Found by** a model that tested 0.6.0: `sql_do_nothing_ignores_time_order`.

**Symptom.** `INSERT ... SELECT ... ORDER BY ts DESC ON CONFLICT DO NOTHING` kept the first reading of each day instead of the last, once the source was large enough for the workers.

**Cause.** Workers keep any row of a repeated key, so the statement must stay on the coordinator if its query is ordered. That was decided by looking for an ORDER BY in the
syntax tree, from which the table's scan had already taken an order by time.

**Fix.** The fragment planner already tracks the orders that it drops, those of scans included. `FragmentSource.hasDroppedOrder` now carries that into the plan, and decides.

**Test.** `DifferentialWriteTest.doNothingKeepsTheFirstRowInTimeOrder`, in both directions, and through subqueries and WITH.

**Cost.** Such a statement with repeated keys passes its rows through the coordinator, as it did for any other sort key.
