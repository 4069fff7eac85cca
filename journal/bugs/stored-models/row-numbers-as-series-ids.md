# A copy of models forecast under other series' ids

A tester of the clients copied a table of models with pandas' `to_sql`, which puts a column `index` first. Each forecast then had the row number as its id, without a message.

**Cause.** The first column is the id by definition, whatever a later `series_id` says.

**Fix.** A model whose first column differs from its `series_id` is refused. Taking `series_id` instead would silently change a table that applies a model to another series on purpose, and refusing every later `series_id` would break joins in which the two agree.

A second tester did the same with MADlib's grouped models, whose id has the name of the source's series column, so that name counts too. An equal floating-point id had been refused.

**Cost.** Such a deliberate table must omit the later column. Each scan reads the first model once more.

Test: `SeriesStreamTest.modelsAreRefusedIfTheirFirstColumnContradictsTheirIds`.
