# A file of one hour was stored at midnight

Case: `loader_hour_column_dropped`. Found by a model testing the loader.

**Symptom.** A table was created from `Year,Month,Day,Hour` with the hours 0 to 4. The file of hour 5 was then stored at 00:00, and `--replace` deleted the midnight readings.

**Cause.** The hour joins the date only if some hour is 0, since 1 to 24 are periods. `TimeColumnCheck` noticed the incomplete time only if the hour varied within a date.

**Fix.** A column named `hour` that is left out of detected date parts is refused, with the options for both meanings. So is a nonzero hour beside the only date of a file.
`--time-column`, `--date-columns` and an existing table of dates keep their behavior.

A model testing that fix found the same loss with a `Time` column, and with dates that end in `00:00:00`, as in a workbook (`loader_single_hour_still_at_midnight`).
The check now covers times of day and periods, and such dates if their column is named like `Date` or `Day`. Under another name, a written midnight counts as the time.

**Tests.** `TimeLayoutTest.refusesSingleHourThatIsNotPartOfTheTime` and `refusesFileWithoutHourZeroForTableOfHours`.

**Cost.** A new table of daily peaks with the columns `Year,Month,Day,Hour` needs `--date-columns Year,Month,Day`.

A model testing that fix found two more forms:

- An append of 23:00 and the next day's 00:00 was stored at midnight (`load_two_dates_drop_time_of_day`). The check now covers appends of two dates, so an append of two daily rows with a `Time` column
  needs an option too. Test: `ShortAppendTest.refusesTimesOfDayOnBothSidesOfMidnight`.
- Left open in 0.5.2: the single row `2024-03-02 00:00:00,48` under `SETTLEMENTDATE,PERIOD` is refused (`load_refuses_midnight_timestamp`), which 0.5.1 loaded. Its cells are those of a date with a period, which
  would overwrite a reading, so the refusal stays. `ShortAppendTest.acceptsMidnightTimestampBesideItsPeriod` was expected to fail.

## Resolution

An append of three dates, or beside a column named `Start Time`, still lost its time of day. An append of only midnights beside several other columns is
now refused without a time option, whatever the names and the number of dates. `AppendedTimeTest`, formerly `ShortAppendTest`, also loads the row beside `PERIOD` with `--time-column`.
That also refused the midnight row of `ts,kwh,temperature`. A written midnight is now accepted if it does not repeat within a series, and the other columns are stored and hold words or fractions
(`acceptsAppendThatCannotLackItsTimeOfDay`). A first version accepted any cell that no option can read, and a model that tested it overwrote midnight readings with a file whose time of day was
`0 days 05:00:00` (`refusesWrittenMidnightBesideAPossibleTimeOfDay`, `refusesWrittenMidnightThatRepeatsOrHasAnIgnoredColumn`). An integer stays ambiguous (`acceptsMidnightBesideAnIntegerReading` is expected to fail). See [the rules of the loader](../../loader-rules.md).
