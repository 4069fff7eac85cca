# A table of models took its transform and its warning from the first model

**Found by** a model that tested 0.6.0. In `analyst_mixed_models_fill_with_wrong_transform`, a fill of -1.42 became 0.24, because the first model had the logarithm. In
`analyst_stale_forecasts_without_warning`, forecasts started a day early without a WARNING after the first series was fitted again.

**Cause.** `EstimateRows`, `BatchRegressors` and the change warning were built from `findFirstModel`. A model without a regression passed the comparison with the first, and one with another regression was refused.

**Fix.** Each series' estimates carry its own request. A call lists the distinct regressor columns of all models, and a batch runs one task for each, so no model is refused for its regression.
The warning compares every distinct snapshot. The first model still names the source table and its column, since the result's types depend on them, and a model of another column gets an error.

Reading each regressor table only when its first model is met would save a scan, but a statement must pin its tables when it starts.

**Test.** `StoredModelTest.eachModelOfATableKeepsItsOwnRegression` and `forecastsWarnWhileAnyModelPrecedesAChange`.

**Cost.** Each call on a table of models scans it once more before its first row.
