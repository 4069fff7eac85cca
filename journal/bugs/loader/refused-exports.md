# Forecasts and MADlib's tables could not be exported

Found by models that tested 0.6.0.

| Case | Cause | Fix | Test in `ExportCommandTest` |
|---|---|---|---|
| `contracts_forecast_cannot_be_exported_to_parquet` | A Parquet export sets REPEATABLE READ, which refuses functions that fit or forecast | Such a query runs again in READ COMMITTED, and fails if its columns differ afterwards | `writesForecastAsParquet` |
| `loader_madlib_model_cannot_be_exported` | `export` read the table's schema, whose hidden time column `SELECT *` omits | It only tests whether the table exists | `writesMadlibTables` |

READ COMMITTED for every export was rejected, since a concurrent ADD COLUMN would then fail a long export. Cost: a query with an unsupported feature is tried twice.
