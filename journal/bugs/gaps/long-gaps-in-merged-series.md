# Long gaps of a merged series counted as rows

**Found by** two models that tested 0.6.0.

| Case | Cause | Fix, from estimator version 3 |
|---|---|---|
| `stress_pooled_diagnostics_refused`: `arima_acf` and `arima_ljung_box` of a pool failed with `54000` | Each separator became 16,384 NaNs, and a chunk may have 2^22 | A gap that is longer than any lag is one row (`GapFill.Kind.MARK_BREAKS`), and a task sums each segment by itself |
| `merged_long_gaps_exceed_chunk_limit`: 100 sensors with a reading at time 0 exceeded the limit of chunks | The chunks divided the positions | A gap that is long for every order counts as 512 rows (`CountedRows`). Such a series reports the position of every 4,096th row, where a chunk can end |

Shortening the NaNs to `max_lag` would have failed again with long seasons. A list of each series' gaps has no bound.

**Test.** `MissingReadingsTest.computesTheAutocorrelationsOfAPoolOfManyShortSeries`, `SeriesModeTest.correlogramsOfAPoolHaveNoPairsAcrossSeries` and `concatenatesSeriesWithAReadingDecadesBeforeTheOthers`.

**Cost.** The driver keeps 16 more bytes for each series, and 8 for each 4,096 rows of one with such a gap.
