# Readings and forecasts got the regressors of another time or series

**Found by** three models that tested 0.6.0:

| Case | How it showed |
|---|---|
| `analyst_` and `numerics_early_reading_gets_previous_regressor` | A reading at 12:59:58 got the weather of 12:00: a coefficient of 1.8 for 3 |
| `analyst_late_rows_refuse_own_regressors`, `numerics_late_regressor_rows_refused` | Rows that were a second late gave no forecast, NULL fills, and no fit as `regressor_table` |
| `analyst_weekday_regressor_covers_weekend` | The row of Friday 23:00 applied for 49 hours |
| `analyst_future_rows_of_another_series` | A feeder was forecast with another's rows of a keyed `future_table` |
| `review_forecast_invents_missing_regressors` | With future rows every third hour, 2 steps failed and 24 steps invented 16 values |

**Cause.** A fit looked a table up by the stored time, and a forecast by the grid time. A table's row started at its stored time and ended at a grid time. Forecasts and fills each read the
source table in their own way, and a forecast inferred an interval from whatever rows lay in its horizon.

**Fix.** Everything asks for the regressors at a grid time.

- `RegressorIntervals` puts a table's rows on their own grid, and ends Friday's last row on the clock.
- `GridAlignment` moves the rows' bounds to the bounds of the series' grid times, once for each series. A lookup by stored time then finds the row of the grid time. A grid index for each reading
  in each pass would have given the same rows, with a change to every task and to the slices of the table. The two were compared only on paper.
- `RegressorReader` replaces the readers of forecasts and fills. In the source table it reads one interval on each side of a time, and selects a row with the fit's `GridSelection`. From a keyed
  `future_table` it reads all rows of the series, so the interval does not depend on `steps`.

Fits and the analyses that run on workers need cluster version 3. Future values are read on the coordinator, and follow the new rules at once.

**A trap.** A table with exactly the jittered times of its readings used to match row by row. By grid time, it would miss if its inferred grid were a little later than the series'.
So an interval starts at the whole minute, or else earlier by the table's jitter. A table without a grid still matches its own times.

**Tests.** `RegressorTimesTest` compares the bits of fits, forecasts, fills, backtests and anomalies with those of punctual rows. `RegressorTableTest` checks the alignment on local, weekday
and monthly grids. `MixedReleasesTest` has such rows now, and checks that version 2 keeps its bits.

**Cost.** A series with rows off its grid copies the table once for each fit. With 600,000 late readings and as many table rows, repeated fits took 0.81, 0.58 and 0.49 s in 0.6.0, and take 0.82, 0.55 and 0.50 s.
A keyed `future_table` is read for a series' whole range. A table of weekdays at 17:00 no longer serves Monday 09:00
with Friday's row; the fit fails and names that time.
