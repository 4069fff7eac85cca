# `load` rounded what a `numeric` column refuses

Found by a model that tested the successor of 0.6.0. Case: `clients_load_rounds_numeric_column`. COPY refused 12345678901234.56789 with `22003`, and `load` stored it rounded.

Cause: a query reports the column as `double precision`, and the client sends doubles.

Fix: `TableLoader.findSchema` reads the declared types from the parameters of an INSERT that it only describes, which needs no change of the server. `CellConverter` applies COPY's check.

Test: `LoadCommandTest.numericColumnRefusesWhatCopyRefuses`, `ParquetTypesTest.numericColumnRefusesWhatItsDoubleWouldChange`.

Cost: a part in which a `numeric` column has a cell of more than 15 characters converts that column cell by cell.
