# A parameter that INSERT ... SELECT stored in two columns lost its time of day

**Found by** a model that tested [the typing of such parameters](insert-select-parameters-are-text.md). No release has the bug.

**Symptom.** `INSERT INTO readings (day, ts) SELECT $1, $1` stored midnight in `ts`.

**Cause.** The parameter had the type of its first target, and was cast from that to the second.

**Fix.** Targets of different types raise `42P08`, as in PostgreSQL.

**Test.** `ParameterTypeTest.refusesAParameterWhoseTargetColumnsHaveDifferentTypes`.

**Cost.** 0.6.0 accepted the statement, with a parameter of type text. It now needs a cast or a second parameter.
