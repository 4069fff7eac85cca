# Analyses read uncommitted rows of a regressor table

**Found by** a model that checked histories of 0.6.0: `history_backtest_reads_uncommitted_regressors`.

**Cause.** `FunctionAccess` checks only the source table. Backtests, diagnostics, fills and forecasts from the newest rows took the `regressor_table` from the transaction's own view.

**Fix.** Every such table is pinned by `StatementScope.pinCommittedTable`, which fails with `25001`. The future values of a stored forecast are read by the statement itself, and still include the transaction's rows.

**Test.** `FunctionAccessTest.backtestRefusesARegressorTableWithUncommittedWrites`.

**Cost.** None.
