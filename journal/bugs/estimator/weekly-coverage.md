# The coverage of intervals depended on the weekday

No script; [the intervals' journal](../../interval-variance.md#result) recorded it. Found by the model that designed them.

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

## The transient of a weekly MA term

A weekly MA term repeats the jump between two feeders at the same time of later weeks. The first four steps used the origins of all phases, so
step 1 at exactly that time was too narrow: from Monday 00:00, the worst group of `(2,0,1)(1,0,1)[48](../../0,1,1)[336]` covered 38.5%. As the echo decays,
that order also covered up to 100% of a feeder over 336 steps.

- Giving the first four steps the week's bias raised the worst group from 31.9 to 88.9% on seeds 1 and 2, but made step 1 of `(2,1,2)` cover 96.6% instead of 94.7%.
- Doing so only for orders with a weekly term gave 87.7% on seeds 11 to 14. It widened their 48 steps, though: one feeder of `RecentVarianceTest` covered 99.0%, above its limit of 98%.

Both treat the echo as constant. `SeasonalTransient` lets it decay with the MA root, and gives all steps its amplitude in the next week.
The table has 80 cases: that order and `(1,1,1)(0,1,1)[336]` on 40 feeders, from Monday 00:00. The same feeders chose the variant.

| Variant | Step 1, by group of ten feeders | 48 steps | 336 steps |
|---|---|---|---|
| Before | 50.6 to 85.0 | 90.0 to 98.8 | 89.3 to 99.6, with 16 outside 92 to 98 |
| Amplitudes shrunk by their share of noise | 87.5 to 95.0 | 86.9 to 98.7 | 61.6 to 99.7 |
| Unshrunk | 90.6 to 96.3 | 92.2 to 98.7 | 87.9 to 99.7 |
| **Unshrunk, and noise scaled for the amplitudes' error** | 91.3 to 96.3 | 92.6 to 98.7 | 89.0 to 99.7, with 12 outside |
| The same, with a constant that does not decay | 91.3 to 96.3 | 92.7 to 98.7 | 84.2 to 99.7 |

Shrinking fails because a change of level is small in each phase, but adds up over the steps.

**Test.** `WeekdayCoverageTest.intervalsCoverTheEchoOfAJump`, which was an expected failure.

## The remaining spread is sampling error

Single feeders still cover 89 to 98% over 336 steps. Two measurements show that no interval can narrow that to 92 to 98%. A feeder has 17 test origins, and the errors of one forecast are correlated.

| 336 steps | `(2,0,1)(1,0,1)[48](../../0,1,1)[336]` | `(1,1,1)(0,1,1)[336]` |
|---|---|---|
| Feeders outside 92 to 98%, of 40 | 9 (23%) | 7 (18%) |
| The same for exact intervals: 4,000 Gaussian series of that model, with its true coefficients and variance | 22% | 33% |
| Standard deviation of the feeders' coverage, in points | 2.17 | 2.12 |
| That expected from the variation between one feeder's origins | 2.42 | 2.64 |

So the expected failure, which required 92 to 98% of ten feeders, would fail exact intervals nine times in ten. `intervalsShrinkWithTheEchoOfAJump` now
requires a mean of 93 to 97%, and no significant difference between the feeders.

A model that did not write that change checked it with its own simulation of 2,000 groups of ten series. Exact intervals passed the old test in 10% of them, and the new one in 95%.
Intervals that were 15% too narrow or 20% too wide passed the new one in about 1% of 400. On the test's feeders and 80 new ones, the F statistic between feeders was 0.99, and 12% were outside 92 to 98%, against 21% for exact intervals.
The first six origins of a feeder covered 95.4%, and the later ones 95.5%.

A further attempt shrank the amplitudes separately for blocks of 1, 4, 16 and more phases. It left 12 and 5 feeders outside, against 6 and 4 without it, and was not kept.
