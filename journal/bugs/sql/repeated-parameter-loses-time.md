# A parameter that INSERT ... SELECT stored in two columns lost its time of day

**Found by** a model that tested [the typing of such parameters](insert-select-parameters-are-text.md). No release has the bug.

**Symptom.** `INSERT INTO readings (day, ts) SELECT $1, $1` stored midnight in `ts`.

**Cause.** The parameter had the type of its first target, and was cast from that to the second.

**Fix.** Targets of different types raise `42P08`, as in PostgreSQL.

**Test.** `ParameterTypeTest.refusesAParameterWhoseTargetColumnsHaveDifferentTypes`.

**Cost.** 0.6.0 accepted the statement, with a parameter of type text. It now needs a cast or a second parameter.

## Other uses of the parameter

**Found by** a model that tested that fix. 0.6.0 has the bug.

**Symptom.** `INSERT INTO t (ts, day) SELECT $1, $1::date` stored midnight in `ts`, also through a subquery or UNION. So did `INSERT INTO t (day, ts) VALUES ($1, $1)` and `UPDATE t SET day = $1, ts = $1`.

**Cause.** A parameter that is a whole result column is typed last, so the cast, a comparison or the other column decided.

**Fix.** `AssignedParameters` raises `42P08`, as PostgreSQL does, unless the parameter's type keeps all that the column would. So `(ts, day) VALUES ($1, $1)`, which PostgreSQL refuses and 0.6.0 stored correctly, still works.
`SELECT $1::date, $1` stores midnight in PostgreSQL too.

**Test.** `ParameterTypeTest.refusesAParameterWhoseTypeWouldDiscardTheTimeOfDay`.

**Cost.** The refusal depends on types, so it also affects a program whose values were all at midnight. It needs a cast or a second parameter.

## Uses inside an expression

**Found by** a model that tested the second fix.

**Symptom.** `UPDATE t SET day = $1, ts = ($1)` and `ts = coalesce($1, ts)` stored midnight, as did the same values in an INSERT. `SET day = $1 WHERE ts < $1` compared with midnight.

**Cause.** Only parameters without parentheses were checked, and their column decided the type before any other use.

**Fix.** The types of the other uses are inferred separately. As in PostgreSQL, a wider one from the condition or an earlier assignment is used, and one from a later value raises `42P08`.

**Tests.** More cases of that test, and of `acceptsAParameterWhoseTypeKeepsEachAssignedValue`.

**Cost.** Such an UPDATE is analyzed twice more when it is prepared, and an INSERT once. `SET day = ($1), ts = ($1)`, which stored the right values, is refused as in PostgreSQL.

The final check of the promises found two more. A use in an UPDATE's FROM clause was not counted, so `ts` got midnight; it now counts like one in the condition. A `double precision` still counts as wider than a `bigint`,
which rounds above 2^53. Reversing that would refuse fractions in `SET value = $1 WHERE id > $1`, and was not tried (`ParameterTypeTest.refusesAParameterWhoseTypeWouldRoundALongInteger` is expected to fail).
