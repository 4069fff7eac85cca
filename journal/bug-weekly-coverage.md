# The coverage of intervals depended on the weekday

No script; [the intervals' journal](interval-variance.md#result) recorded it. Found by the model that designed them. Partly open.

**Symptom.** 95% intervals over 336 steps covered 85 to 100% of a feeder. Measured by the origin's weekday, 48 steps were worse: 66 to 100%.

**Cause.** An order without a weekly term has a bias on each weekday. The intervals came from the origins of all weekdays.

**Fix.** `SeasonalBias` takes the residuals' mean by phase of the week out of the errors of each origin, and adds that of the forecast's
own phase. So all 42 origins of a window serve, instead of 6. `PeriodDetector` finds the week as a multiple of the day.

Seeds 11 to 14 were not used for tuning. A case is one of 52 feeders, of the ten orders of that journal, and of the origins Monday 00:00,
Thursday 11:00 and Saturday 00:00. A group pools the small or the large feeders of one order and origin.

| Steps | Cases within 92 to 98%, of 1,560 | Cases' range | Groups' range |
|---|---|---|---|
| 48, before | 914 | 65.9 to 100 | 74.3 to 98.9 |
| 48, after | 1,443 | 74.7 to 99.9 | 93.7 to 96.9 |
| 336, before | 1,339 | 84.6 to 100 | 90.2 to 99.5 |
| 336, after | 1,491 | 86.1 to 100 | 92.9 to 97.0 |

On the demand of Victoria and Great Britain, `(1,0,1)(1,0,0)[48]` over 336 steps went from 90.0 to 98.7% to 93.8 to 96.0%.

**Attempts that failed**, on seeds 1 and 2:

- Means shrunk by their F statistic, with the remaining noise as it is, left `(2,0,1)(0,1,1)[48]` at 92.3% over 336 steps. Scaling the noise for the
  means' own error gave 93.1%, and leaving the means unshrunk 95.2%.
- An analysis of variance of single residuals missed the week of `(2,1,2)`, which stayed at 89.8% over 48 steps. Removing the correlation
  between days gave 91.6%, and summing quarters of a day 94.8%.

**Test.** `WeekdayCoverageTest.intervalsCoverFromEachWeekday`.

**Cost.** A second recurrence over the window's errors, not timed. Stored models keep their intervals.

## Still open

A weekly MA term repeats the jump between two feeders at the same time of later weeks. The first four steps use the origins of all phases, so
step 1 at exactly that time is too narrow: from Monday 00:00, the worst group of `(2,0,1)(1,0,1)[48](0,1,1)[336]` covered 38.5%. As the echo decays,
that order also covers up to 100% of a feeder over 336 steps. The two expected failures of `WeekdayCoverageTest` show both.

- Giving the first four steps the week's bias raised the worst group from 31.9 to 88.9% on seeds 1 and 2, but made step 1 of `(2,1,2)` cover 96.6% instead of 94.7%.
- Doing so only for orders with a weekly term gave 87.7% on seeds 11 to 14. It widened their 48 steps, though: one feeder of `RecentVarianceTest` covered 99.0%, above its limit of 98%.

Both treat the echo as constant. A bias that decays with the MA root is untried.
