# The parameters of INSERT ... SELECT were text

**Found by** a model that tested 0.6.0: `contracts_insert_select_parameters_are_text`.

**Symptom.** asyncpg refused a time or a number for `INSERT INTO readings SELECT $1, $2, $3`.

**Cause.** The query was prepared without its target columns.

**Fix.** `QueryEngine.inferParameterTypes` gives a result column that is an untyped parameter the type of its target, as PostgreSQL does.

**Test.** `ParameterTypeTest.parameterThatAQueryInsertsHasTheTypeOfItsColumn`.

**Cost.** Such a statement with undeclared parameters is parsed once more.
