# A backtest by time reported stored times instead of the forecasts' times

**Found by** a model that tested the clients' interfaces.

**How it showed.** Daily readings stamped a few seconds before midnight got the previous day in `arima_backtest(group_by => 'time')`, so a join to a calendar gave a holiday the error of the next day. One missing reading
anywhere in the series made all times right.

**Cause.** `GridReader.peekKeys` mapped rows to the grid only if the series had gaps.

**Fix.** Every row gets its grid time, also under `on_gap => 'consecutive'`. The scores are unchanged. No cost was measured.

**Test.** `BacktestFunctionsTest.groupsOfEarlyReadingsHaveTheTimesOfTheForecast`.
