# An analyst's steps, from a file of meters to forecasts

## Problem

Each feature had been tested and timed alone, mostly on `arima_generate`. Nobody had gone from a file of meters to a nightly forecast. Writing
[the manual](../docs/manual.md) on a running cluster did that, on new data: `arimadb sample` has daily and weekly shapes, heating, holidays, gaps and local times.

## Obstacles

| Found | Change |
|---|---|
| A table of many series took regressors only from one table for all series, so feeders could not have their own weather | [Its own columns](#regressors-of-each-series) |
| `forecast` refused `--future-table` for many series, `fit` had no `--resume`, and `backtest`, `fill` and `anomalies` had no form for a merged fit | One class chooses the model, and one builds the call |
| `export --query` ran in UTC, so `ts::date` gave other days than in psql. The chart's axis was in UTC too | They follow `PGTZ` and the fit's zone. `forecast` still prints UTC, as earlier releases documented |
| `load` could not create the table of meters, which has no time | `--lookup` |
| With the checkout's `bin` first on the path, `bin/mvn` called itself forever | It skips itself |
| Hourly features with harmonics of the day gave a holiday's forecast a sawtooth. Only the plot showed it | The manual's features are half-hourly, and holidays share them with weekends: MAPE 4.9% before, 3.6% after |

One remains: a merged or pooled fit takes no regressors and no logarithm.

## Times

`benchmarks/scripts/time-features` on `arimadb sample --seed 3` and `--feeders 100 --seed 4`, with one coordinator and three workers on an idle 32-core AMD EPYC. The figures are the range of
three runs in seconds, with the client's start. Each run used a new cluster and the small input first, so that column includes the JIT compiler's work.

| Step | 100 meters, 1.1e6 rows: SQL | Command | 2,000 meters, 2.1e7 rows: SQL | Command |
|---|---|---|---|---|
| Load the CSV file | | 4.6 to 5.7 | | 4.5 to 6.7 |
| Load the lookup table | | 1.5 | | 1.7 to 2.1 |
| Copy into a keyed table with `ON CONFLICT DO NOTHING` | 2.6 to 3.4 | | 4.0 to 7.0 | |
| List gaps | 0.9 to 1.1 | | 0.6 to 0.9 | |
| Correct a meter | 0.4 to 0.5 | | 0.2 to 0.4 | |
| Twelve plain orders, concatenated | 4.7 to 5.7 | | 2.1 to 6.7 | |
| Pooled | 2.7 to 3.3 | | 3.6 to 3.9 | |
| For each meter; the command has `--resume` | 4.8 to 5.1 | 3.4 to 4.2 | 5.3 to 6.4 | 3.7 to 4.6 |
| Forecast each meter from its newest rows | 0.6 to 0.8 | 1.3 to 1.4 | 1.2 | 1.6 to 1.7 |
| Backtest each, 28 days | 0.6 to 0.8 | 1.7 to 2.4 | 1.9 to 2.0 | 2.3 to 2.8 |
| Fill each | 0.5 to 0.9 | | 1.6 to 1.7 | |
| Anomalies of each | 0.4 to 0.5 | 1.1 to 1.4 | 1.9 to 2.2 | 1.8 to 1.9 |
| Sum the meters to 5 or 100 feeders | 0.8 to 0.9 | | 0.6 to 0.7 | |
| `'auto'` on one feeder with gaps | 3.9 to 4.7 | | 3.2 to 3.5 | |
| A regression of 17 terms for each feeder, joint | 2.4 to 2.5 | | 1.6 to 1.8 | |
| Least squares, from a shared table | 0.5 to 1.2 | | 0.5 to 0.7 | |
| Least squares, from the feeders' own columns | 0.4 to 1.0 | | 0.5 to 0.8 | |
| Forecast each feeder: shared / own regressors | 0.2 / 0.2 | | 0.2 / 0.6 to 0.7 | |
| Upsert a day of every meter | | 1.7 to 2.5 | | 2.2 to 2.9 |
| Delete a month / restore the table | 0.3 to 0.5 / 0.1 | | 1.2 to 1.4 / 0.1 | |
| Export Parquet | | 2.3 to 3.3 | | **9.4 to 11.6** |
| Load that file | | 3.0 to 3.7 | | 4.6 to 5.1 |

A command adds up to about a second to the same call in psql, for its JVM's start. On vic_elec, the load took 2.1 s and `'auto'` 0.9 to 1.2 s in two runs. In one, `'auto'` took 1.8 s as a
command, and a backtest of all twelve on 365 days 1.2 s. The benchmark's timeout ended the other runs before these steps.

## Export

The export was the slowest step. On a busy machine, the server sent the binary COPY of 2.1e7 rows in 2.7 s, and the client took 21 s on one thread. Its profile had nearly half in JNI calls that set one
string each, about a fifth in reading messages, and about 3 s in DuckDB's encoding. A table has no row order, so up to six threads now convert and encode it, and read in turn.

| Seconds, alternating | One thread | Six |
|---|---|---|
| A machine at a load of 60, three runs | 19.4 to 21.5 | 11.2 to 15.3 |
| The idle machine, with the start; two and three runs | 10.6 to 11.5 | 9.4 to 11.6 |

**So it gains nothing on the idle machine,** against my expectation of a factor of four. I did not profile there. The reading, one message and one lock of the driver for each row, stays serial,
and is the first suspect. Columnar frames, as `load` sends, would remove both it and the strings. A CSV export took 20 s on the busy machine, in the coordinator's formatting on one thread.

## Regressors of each series

| Option | Verdict |
|---|---|
| A `regressor_table` that is keyed by series | Not built. Each batch would need its series' rows of a second snapshot, and one join stores the same values |
| **Columns of the source table** | Chosen. Chunks already join such columns, and a batch reads one more column for each |

Future values are read on the coordinator, one scan of about 5 ms for each series in turn. That suits thousands of feeders, and would take minutes for 100,000 meters.

The comparison with tables of one series found an older difference in the last bit. The rows outside a time range move a series' chunk boundaries, so `arima_fit` used two chunks where
`arima_fit_each`, which counted only the rows near the range, used one. From cluster version 2 it counts all rows of the series.

## The week-ahead error of `'auto'`

On vic_elec's 2014, all twelve chosen orders have a week-ahead MAPE of 6.00 to 6.02%, so a backtest cannot find a better one among them. None has the daily MA term of the hand-picked order, which has 5.71%.
Over the 52 weeks the difference is 0.30 with a standard error of 0.20, and `'auto'` wins 23. I left the rule, since a change for this one year would be tuning on the test.

## Testing the manual

`DocumentationTest` runs the SQL, shell and Python blocks in one psql session, and compares the outputs that the page shows. It used to start a cluster for each page. With one cluster for all, the
fourteen other pages take about 25 s together, and the manual 70 to 90 s, on a busy machine.
