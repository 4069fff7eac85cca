# A stored model's forecast times changed with the upgrade

Case: `upgrade_shifts_forecast_times`. Found by a model testing upgrades.

On a two-hour grid in Berlin, the last reading was at 03:00:05, five seconds after the skipped 02:00. 1aa1bb47 took it for the reading of 04:00, the nearest time on
the local clock, and forecast from 06:00. Since f6d09e1c the nearest grid time is found in UTC, so the stored model forecasts from 04:00.

The values are the same, and the first is one step after the last reading. So the new times are right, and the old ones were one step late. The code stays, and the
changelog names the difference. Test: `ZonedGridTest.forecastAfterASkippedTimeStartsAtTheNextGridTime`.
