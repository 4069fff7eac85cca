# The final checks of release 0.7.0

## Speed

The fixes must not have slowed the main job. The reference cluster ran b8936ac5 once, on hosts with AVX-512. No process exited, none of 882 probes failed, and the slowest took 0.97 s.

| Seconds | Now | Earlier, on other hosts |
|---|---|---|
| 3e9 complete rows: cold | 8.4 | 7.3 to 9.7 |
| Warm, twelve searches: p50 / maximum | 0.71 / 1.3 | 0.6 to 0.94 / 1.1 to 1.3 |
| With missing days: cold / the next | 14.3 / 6.6 | 13.7 / 9.2 |
| Fifteen analysts within a minute, from 20 s after the table's creation: p50 / slowest | 20 / 32 | The slowest 21 |
| The same, seven minutes later | 8.2 / 12 | 6.0 to 9.7 / 8.3 to 14 |
| Three warm searches just before those | 6.9 to 8.4 | 3.3 to 6.0 |
| 4.4e9 rows of meters: concatenated, cold / warm | 15.8 / 0.88 | 15.5 / 0.9 |
| The same after a day's upsert, beside `arima_fit_each` (46 s) | 7 to 39 | 10 to 42 |
| [The nightly forecast](nightly-forecast.md); the UPDATE; the DELETE; the count after it | 41; 16; 51; 24 | 43; 18; 59; 30 |

The warm searches with gaps were slower than earlier ones, so the code was compared on one quiet machine of 32 cores: three warm searches of 4e8 rows with missing days on four workers, alternately.
8e0e8ad5, which ended the work on their speed, took 7.6, 7.4 and 7.4 s, and 954f60b3 took 7.4, 7.5 and 8.6 s, with equal likelihoods. In the last run the host withheld processors. So the hosts or the cluster's other tables are the likely cause, which was not traced.

Release 0.6.0 and 2ce592d3 ran `time-basics`, `time-statements` and `time-features` in the same way, three times each, on a noisier host. The ranges of the searches, forecasts and backtests overlap. These were slower:

| Median (range) | 0.6.0 | 2ce592d3 |
|---|---|---|
| `load` of the sample's readings, s | 4.1 (3.9 to 4.2) | 4.8 (4.5 to 5.2) |
| Removing their duplicates, s | 2.7 (2.6 to 2.8) | 3.2 (2.8 to 4.0) |
| `load --replace` of a day, s | 1.8 (1.7 to 1.9) | 2.2 (1.9 to 2.4) |
| `arima_fit_each` by least squares, s | 0.52 (0.44 to 0.57) | 0.75 (0.54 to 1.2) |
| A one-row INSERT, p50 in ms | 28 (28 to 40) | 35 (35 to 44) |

A second measure of those INSERTs, 300 in a row, was equal: 6.8 and 6.5 s.

## Checks that shared one machine

Three runs of `arimadb check`, two of the black-box check, the surveys and the regression cases began together on 9416c118, at a load of up to 390 on 32 cores. That was a mistake.
The black-box check **failed** with seeds 52817 and 66309: with one coordinator down, no write succeeded for 240 s. In the logs of the second, the other two missed each other's deadlines about fifty times, and kept no leader.
Linux shares the processors among sessions. The checks' proxies, which carry all traffic between the nodes, shared one with the surveys, so starved proxies are the likely cause.

The surveys found nothing: 1,200 pairs without gaps, 720 with gaps and 338 of dirty series, whose largest error was 3.3e-7. Three cases that had passed on 2ce592d3 failed in that load:
one by a timeout, one by misplaced blocks, and one because a task that exceeds its container had five workers killed instead of four.
