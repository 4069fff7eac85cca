# A reloaded table of models did not find its series

**Found by** a model that tested 0.6.0: `analyst_reloaded_models_lose_their_series`. After a round trip through CSV, integer ids were text, and each series had the error "has no rows of the series".

**Cause.** `SeriesAnalyses` looked up an id with the type of the model table.

**Fix.** It converts the id to the type of the source table, as `series_ids` does.

**Test.** `FitEachTest.modelsWithTextIdsFindSeriesWithIntegerIds`.

**Cost.** An id is formatted and parsed once.
