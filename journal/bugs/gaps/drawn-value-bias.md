# Drawn runs moved coefficients by many standard errors

Case `numerics_drawn_value_bias.py`, found by a model that tested the numerics. **The bias of an MA root of up to 0.95 is fixed. That of most slower ones and of -0.95 with `d = 0`, and the error on merged feeders remain, as stated limits of `'draw'`. The default is now [the likelihood](../../likelihood-on-chunks.md).** The case passes its true model under the likelihood, within 0.2 standard errors. Its feeders, a wrong model, move by up to 26, as [they must](../../../docs/missing-readings.md#the-likelihood).
With `'draw'` named, the case passes all but the feeders with 10% missing in runs of 900, which move by 7 to 10, within [the limit below](#jumps-between-feeders). The two other cases that assert the draws' behavior,
`analyst_drawn_value_diverges` and `analyst_rank_with_gaps`, pass with it.

A cell has the shifts from the complete series' fit, in reported standard errors, over four to six patterns with 10% of 4 million rows missing. For
the feeders, order (3,1,0), it is the first coefficient. The last row's standard errors include the draws' noise, which adds 4%.

| Draw | MA of -0.95, runs of 25 | Runs of 900 | Feeders, runs of 25 | Runs of 900 |
|---|---|---|---|---|
| 32 lags | 2.5 to 3.6 | 9.2 to 10.0 | 1.6 to 4.8 | -1.7 to 15.4 |
| A run above 256 is a break of 64 rows | The same | 11.8 to 14.2 | The same | -31 to -23 |
| **64 lags in a window with runs** | -0.4 to 0.1 | 1.1 to 1.4 | -2.4 to 0.8 | 5.0 to 19.1 |
| 128 lags | 0.0 to 0.5 | 0.6 to 1.0 | -3.3 to 0.2 | 3.8 to 19.4 |
| 64 lags, and level shifts across long gaps | | 1.5 to 1.9 | | -12.3 to -0.1 |

**Cause.** A drawn run has the autocovariance of its autoregression, which 32 lags cut off where a root of 0.95 still has a fifth of its weight.
Standard errors also omitted the noise of the draws.

**Fix.** A plain order's window with over 3% missing and a run of 16 or more gets 64 lags. With `s` the readings' share of the rows, the variance
of a coefficient is multiplied by `1 / s + 1 - s` instead of `1 / s`.

**Test.** `GapSamplerTest.runsDoNotBiasASlowMaRoot`. `statisticsCountOnlyTheReadings` expects the new standard error.

**Cost.** A search with 10% missing in runs of 25 took about twice as long on a loaded machine, and three to four times as long again with 128 lags.

## Roots slower than 0.97

64 lags still cut off a root of 0.98, and more lags add estimation error. So a window whose weights beyond lag 8 add up to over 0.25 in magnitude is drawn again
with 255 lags, whose added weights are linear between eight knots. A cell has the shifts of the MA coefficient for three series of a million rows, before and after.

| Series | 10% missing singly | In runs of 25 | In runs of 900 |
|---|---|---|---|
| `(0,1,1)`, -0.98 | 2.8 to 3.4, then -0.3 to 0.1 | 1.0 to 1.4, then -0.1 to 0.1 | 3.8 to 5.9, then 0.9 to 1.8 |
| `(1,1,1)`, 0.5 and -0.98 | 0.5 to 1.0, then -0.2 to 0.1 | 0.9 to 1.1, then -0.3 to 0.3 | 3.5 to 4.8, then 0.6 to 1.0 |
| `(0,1,1)`, -0.995 | 0.1 to 1.0, then -0.1 to 0.3 | 1.1 to 1.5, then -0.1 to 0.6 | 4.1 to 5.0, then 2.0 to 4.9 |
| `(0,0,1)`, -0.98 | 176 to 181, then 114 to 123 | 20 to 142, then 0.3 to 146 | 7 to 201, then 0.7 to 196 |

Constant weights between the knots did not help a series with a trend, which is drawn from its differences. A reach of 511 lags was worse on runs of 900.

**Test.** `GapSamplerTest.gapsDoNotBiasAnMaRootBeyondTheShortLags`.

**Cost.** The draws of such a series took about three times as long, and seven times if the weights are negative. Those of feeders and of vic_elec barely changed.

**Limit.** The last row is a series of differences, whose sum is nearly constant. Its coefficient moves by up to 0.04, because each error of a draw stays in that sum. The fix of the next section
lowers that bias, but does not remove it. `GapSamplerTest.gapsDoNotBiasASlowMaRootOfAStationarySeries` is expected to fail.

## Slow roots at other frequencies

Case `draw_bias_positive_ma`, found by a model that tested the previous fix. The weights of a positive MA coefficient alternate, so their sum did not show it.
The spectrum is also near 0 at such a root's frequency, and each gap's errors fill it in, so fitting and drawing converge slowly.

**Fix.** The *spread* of weights is the squared sum of their magnitudes over the sum of their squares. A plain order's window whose first 16 weights spread over more than 8 lags is drawn again with 128 lags,
in up to 240 iterations: 3 plus a quarter of the squared spread times the gaps per row. A cell has the mean shift in standard errors at 10,000 rows. The first and last rows have 120 seeds, and the others 12.

| Draw | `(0,1,1)`, 0.9, 9% missing | 0.95, 9% | `(0,0,1)`, -0.9, 9% |
|---|---|---|---|
| Before | -4.1 | -11.8 | 2.9 |
| 32 lags, 66 iterations | -0.9 | -6.3 | 1.3 |
| 64 lags, 6 iterations | -5.1 | -14.8 | 4.6 |
| Alternating weights that are linear between knots, 14 iterations | 1.2 | -4.5 | 1.2 |
| 128 lags, 10 iterations, the first 5 without noise | 7.8 | 3.6 | -5.1 |
| **128 lags, iterations by the spread** | 0.5 | -1.1 | -0.4 |

Those seeds chose the factor of a quarter. The case's own now give 0.8 and -0.7; a factor of 0.4 gave 1.03 and 0.6, which failed it. With 9% missing, a mean of 20 seeds has a noise of about 1.

**Test.** `GapSamplerTest.gapsDoNotBiasAnMaRootNearASpectralZero`.

**Cost.** The draws of such a series take 10 to 20 microseconds a row with 9% missing singly, against 2 to 5. Few windows of feeders reach the threshold, but some of vic_elec do.

## Seasonal orders

Found by the model that fixed the previous section. The weights of an MA term repeat after each season, where the draws had only five lags. Enabling the spread's
iterations for such orders changed little, because the truncated weights do not spread.

**Fix.** Each season gets as many lags as the start, 16 or 33, as far as the window has 16 readings for each lag. A cell has the mean shift and the variance ratio of
`(0,0,1)(0,1,0)[48]`, for 80 series of 10,000 rows with 10% missing singly.

| Lags after each season | MA of 0.5 | 0.75 | 0.9 |
|---|---|---|---|
| 5 | -0.5, 1.002 | -7.6, 1.028 | -30.3, 1.099 |
| **16 readings for each** | -0.2, 1.003 | -0.6, 1.004 | -5.2, 1.015 |
| 32 readings for each | -0.2, 1.002 | -1.1, 1.005 | -9.6, 1.028 |

Two of 160 series with -0.75 still had a variance ratio of 1.4 and 1.6. `LevelShift` took their seasonal shape, or the errors of straight lines across it, for a jump, and split off a few hundred rows. A seasonal order's jump
must now also appear between readings of equal phase.

**Tests.** `GapSamplerTest.gapsDoNotBiasTheMaTermOfASeasonalOrder` and `seasonalShapeIsNoLevelShift`.

**Cost.** Those draws take three to four times as long.

## Slow real roots

A seasonal order's root of 0.9 was still off by 5 standard errors. A long autoregression has too many weights for a window, and a window of under 2,048 rows at an end of a series got no second draw.

**Fix.** A window whose weights spread is drawn again under a `RealRootModel`: seven lags for each season, and one MA factor. Its root maximizes the likelihood of the readings, with the missing values
integrated out, over 14 candidates with four iterations each. If the autoregression has the lower AIC, as with complex roots, the earlier draws apply.

A cell has the mean shift and the scatter of single fits, in standard errors, with 10% of 10,000 rows missing singly. These seeds chose no constant.

| Series | Seeds | Before | After |
|---|---|---|---|
| `(0,0,1)(0,1,0)[48]`, 0.9 | 60 | -5.1, 3.2 | -0.4, 2.6 |
| The same, 0.95 | 60 | -13.9, 4.5 | -0.6, 3.0 |
| `(0,0,1)(0,1,0)[336]`, 0.9 | 40 | -4.2, 2.1 | 0.0, 2.8 |
| `(0,0,1)(0,1,1)[336]`, -0.9 and -0.6, 30,000 rows | 12 | 6.9, 2.6 | -1.6, 3.1 |
| The same, 0.6 and -0.6 | 12 | 0.6, 1.0 | The same |
| `(0,1,1)`, 0.9 | 120 | 0.2, 3.7 | 0.2, 2.5 |
| `(0,1,1)`, 0.95 | 120 | -3.1, 5.5 | -0.7, 4.2 |
| The same, 200,000 rows | 8 | -9.2, 6.5 | -2.6, 6.6 |
| `(0,1,1)`, 0.98 | 120 | -12.2, 7.9 | -7.0, 5.6 |
| `(0,0,1)`, -0.95 | 120 | 3.9, 6.1 | 4.8, 3.6 |

| Failed attempt | Mean shift |
|---|---|
| The spread's iterations on the seasonal lags | -3.7 at 0.9 and -11.5 at 0.95. Up to four times as many gave -4.0 and -10.0 |
| Searching the root with the other weights fitted to the current draw | -4.4 for `(0,1,1)` at 0.95: the search stalls on the ridge between them |
| Candidates at equal distances of 0.04 | -6.0 there, because the likelihood is far from a parabola near 1 |
| Treating the drawn values before the first residual as uncertain | -0.9 instead of 0.7 there, for a second way to assemble the matrix |

**The scatter is mostly in the readings.** With 9% missing, the exact likelihood of `(0,1,1)`, maximized in SciPy, scatters by 1.8, 3.8 and 7.8 standard errors at 0.9, 0.95 and 0.98.
So a mean of 20 seeds cannot show a bias of 1. On the 20 of `draw_bias_positive_ma`, that estimator is off by 0.4 and 1.5, and the draws by 1.1 and 0.7, so both fail the case. With 200 seeds, the draws are off by 0.5 and -0.2. The reported standard errors now include an approximation of that scatter (`GapInformation`); those in this file do not.

**Tests.** `GapSamplerTest.gapsDoNotBiasASlowRealMaRoot` and `gapsDoNotBiasASlowMaRootOfASeasonalOrder`, and `DrawnReadingsTest.fitsMatchTheSequentialFitWithASlowMaRoot`.

**Cost.** A seasonal order's draws of such a series take 50 to 85 microseconds a row instead of 10 to 25. A plain order's take two to four times as long with few gaps, and no longer with many.

**Limits**, all with 10% missing singly:

- A root of 0.98, probably because one window's readings cannot tell it from 0.96. `denseGapsDoNotBiasAVerySlowPositiveMaRoot` is expected to fail. One root for all windows is untried: each write would then change all draws.
- A root of -0.95 with `d = 0`, as above.

Slow seasonal factors and series of few seasons have [their own entry](draws-lack-seasons.md).

## Jumps between feeders

**Limit.** A few jumps between feeders are a third of the sum of squares, and one of them is worth three standard errors. A long run hides how large its jump
was. Drawing through it loses the jump. Fewer drawn rows concentrate the daily cycle into it. Detecting the shift from the two sides' block means, and keeping it in one
step, reversed the sign of the error, since the run's ends are not at the low load of midnight as the true jump is. That also
risks false jumps in a random walk, so it was not kept. `GapSamplerTest.longRunsThatHideJumpsBetweenFeedersStayWithinThreeStandardErrors` is expected to fail.

**The readings do not determine the complete fit.** The fourth attempt was to measure, by least squares in NumPy, what a better draw could reach. Each row fills the runs of 900 with
knowledge that no fit has, on six patterns with 22 to 40 hidden jumps.

| The missing values are | Shift of the first coefficient |
|---|---|
| The true ones, without the hidden jumps | 10.8 to 34.6 |
| The true ones, but the feeders change at 04:00 instead of midnight | 3.5 to 12.1 |
| The same at 18:00 | -23.9 to -6.4 |
| The feeder's steps of three weeks before or after, and a jump between the feeders' four-week means | -5.3 to -1.4 |

The second and third rows are equally plausible complete series with the same readings, and their fits are 10 to 36 standard errors apart. So no fit of the readings
is within three of both. The last row has perfect detection and draws, and a neutral jump, and still exceeds three in half of the patterns. It does show
that keeping the jumps would lower the typical error, as the third attempt did, at the price of false jumps in a random walk.

The reported standard error assumes one variance. On the complete feeders, a sandwich estimate over blocks of 900 rows is 24 times as large, so a shift of 20 is within
the coefficient's real uncertainty. Reporting that estimate would pass the coefficients' check, but is another statistic than R's, which the documents promise. No fix that meets the case is left to try.

## A double MA root

Case `draw_bias_double_ma_root`, found by a model that tested the draws of slow real roots. With a double root of 0.8 and 9% missing, the second coefficient was off by 1.8 standard errors.

**Cause.** `RealRootModel` had one MA root, and its six AR lags truncated the other.

**Fix.** If the AR factor's last weights show a second slow root of the same sign, the search is repeated with a double root, and the lower AIC decides. A cell has the
largest mean shift of a coefficient, over 36 to 96 series of 10,000 rows.

| Draw | Roots 0.8, 0.8 | 0.9, 0.9 | 0.9, 0.7 | One root of 0.95 | 0.98 |
|---|---|---|---|---|---|
| 4731dcf7 | 0.0 | 0.4 | 0.4 | -2.6 | -13.0 |
| One root | -1.8 | -7.4 | -1.2 | -0.2 | -7.8 |
| Comparing its AIC with that of 128 lags | -1.8 | -10.1 | -1.2 | -0.2 | -7.8 |
| 15 AR lags | -0.1 | -1.3 | 0.3 | -4.5 | -14.9 |
| Always trying a double root, as one parameter | 0.2 | 0.4 | 0.5 | -1.1 | -9.3 |
| The same, as two parameters | -0.4 | 0.4 | 0.3 | -0.5 | -8.4 |
| **Only if the AR factor shows it** | -0.4 | 0.6 | 0.3 | -0.2 | -7.8 |

With a seasonal difference at period 48, the shift of a double root of 0.8 went from -2.3 to -1.1, with a noise of 0.4.

**Test.** `GapSamplerTest.denseGapsDoNotBiasADoubleMaRoot`.

**Cost.** A window with two slow roots needs two searches instead of one.
