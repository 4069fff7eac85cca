# `arima_gaps` listed an irregular meter as complete

A tester of the clients found that a series without a regular interval got neither a row nor the documented WARNING in a table of many series, although 100 hours were missing.

**Cause.** The workers' batch operation set no warning, and the coordinator dropped that of a long series.

**Fix.** Both take it from `SeriesPlan.getGapListWarning`. The rows are streamed, so one WARNING after the last counts such series and names the first. A statement that stops early gets none, and a worker of 0.6.0 reports none.

**Cost.** None measured. A series whose grid is refused still fails the call, with its id and the remedy.

Test: `SeriesStreamTest.gapsWarnOfASeriesWithoutAnInterval`.
