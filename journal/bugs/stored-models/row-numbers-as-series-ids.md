# A copy of models forecast under other series' ids

A tester of the clients copied a table of models with pandas' `to_sql`, which puts a column `index` first. Each forecast then had the row number as its id, without a message.

**Cause.** The first column is the id by definition, whatever a later `series_id` says.

**Fix.** A model whose first column differs from its `series_id` is refused. Taking `series_id` instead would silently change a table that applies a model to another series on purpose, and refusing every later `series_id` would break joins in which the two agree.

**Cost.** Such a deliberate table must omit `series_id`.

Test: `SeriesStreamTest.modelsAreRefusedIfTheirFirstColumnContradictsTheirIds`.
