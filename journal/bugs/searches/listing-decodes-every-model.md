# Listing fits decoded every stored model

Case `load_fit_listing_decodes_all`, found by a model that ran load tests.

**Symptom.** A query of `arima_fits` by owner, table or rank took about 8 µs for each fit in the cluster's history.

**Cause.** `FitFilter` knew only ids and "running", and `SearchRows` decoded and ranked each search before it built a row.

**Fix.** Conditions on the owner, table and request id select searches by their definitions. A `FitRow` decodes its model when a column reads it, and the view applies
conditions on `rank` and the text keys before other columns. A search's ranks are computed once, and kept while the catalog holds that version of the search.

Times are in seconds, with 30,000 fits on one coordinator. Each cell has one figure for each run; the builds alternated, on a machine with a load average of about 115.

| Query | 0.5.2 | Now |
|---|---|---|
| 12 fits by owner and table, median of 11 | 0.254, 0.356, 0.480 | 0.007, 0.003, 0.003 |
| The README's forecast from `WHERE rank = 1`, median of 7 | 0.47, 0.63 | 0.10, 0.11 |
| The first of those 7 | 0.52, 0.65 | 0.86, 1.14 |
| The same by 20 users at once, median | 2.5, 3.5 | 0.97, 0.66 |
| `count(*) WHERE status = 'failed'` | 0.21, 0.23 | 0.02, 0.06 |
| `min(aic)`, which needs every model | 0.39, 0.26 | 0.23, 0.30 |

The three changes were not timed separately. The first query row depends only on the filter, and the fifth only on the lazy decoding.

**Ranks in the log** were rejected on paper. A rank changes with each fit that completes and is final after a cancellation too, so the state machine would have to interpret
models, and searches of earlier releases would still need the computation. The cost is that the first query of all ranks after a coordinator's start decodes every model once.

**Tests.** `FitServiceTest.listingDecodesOnlyTheModelsThatItNeeds` and `SearchFunctionsTest.conditionsOnFitsSelectTheSameRowsWithAndWithoutPushdown`.
