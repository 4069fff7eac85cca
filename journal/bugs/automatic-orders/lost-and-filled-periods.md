# The fix of `'auto'` lost regular periods, and took others from the fill

**Found by** a model that rechecked [that fix](periods.md) before its release: `recheckmodels_auto_loses_regular_period` and `recheckmodels_auto_invents_periods_from_jump`.

| It showed | Cause | Fix, from estimator version 3 |
|---|---|---|
| A spike every 30 days in 900 days, or every 400 rows in 2,000, lost the period that 0.6.0 found. So did a square wave with two outliers at a multiple of its period | A short series with a calendar skipped the detection, and the threshold for spikes also rejects regular ones | A period also counts if three quarters of its consecutive seasons correlate by 0.5. Only such a period replaces the calendar of a short series |
| Hours with a jump in a gap of 1,000 got the day and the week, and a search of minutes. Five-minute rows with gaps of 300 got the week | The periods were tested on rows that were filled for all periods of the calendar | They are tested within the segments, of which the longest needs two seasons. Only a shortest period without three seasons there is tested on rows filled for it |

A correlation of `sqrt(0.01 + 2 ln n / n)` gave one of 120 series of random spikes a period; 0.5 gave none of 360. Applying the threshold for spikes to the filled rows did not remove the week, and testing
the day on segments of two days lost it in `gapsThatAreShortForTheDayKeepItsPeriod`.

Rows that are filled for the day repeat it, and so still showed a day that the readings lack (`filledGapsGiveNoDay`). On those rows, a difference with a filled row now counts as the mean, and the statistics come from the sample
of the segments. That costs one more opening of the series.

**Open.** A weak period of 400 in two segments of 1,000 and 1,600 rows stays lost.

**Test.** `OrderSelectorTest.patternOfEverySeasonIsAPeriod`, `patternOfEverySeasonReplacesTheCalendarOfAShortSeries`, `jumpInALongGapGivesNoPeriod` and `filledGapsGiveNoWeek`.

**Cost.** A detected period reads its sample of up to 2^20 rows at most once more. A short series with a calendar runs the detection again, as in 0.6.0.
