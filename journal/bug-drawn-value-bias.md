# Drawn runs moved coefficients by many standard errors

Case `numerics_drawn_value_bias.py` (K10), found by a model that tested the numerics. **The bias of a slow MA root is fixed; the error on merged feeders is open.**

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
of a coefficient is multiplied by `1 / s + 1 - s` instead of `1 / s`. A root slower than about 0.97 must still be biased, by the same cause.

**Test.** `GapSamplerTest.runsDoNotBiasASlowMaRoot`. `statisticsCountOnlyTheReadings` expects the new standard error.

**Cost.** A search with 10% missing in runs of 25 took about twice as long on a loaded machine, and three to four times as long again with 128 lags.

**Open.** A few jumps between feeders are a third of the sum of squares, and one of them is worth three standard errors. A long run hides how large its jump
was. Drawing through it loses the jump. Fewer drawn rows concentrate the daily cycle into it. Detecting the shift from the two sides' block means, and keeping it in one
step, reversed the sign of the error, since the run's ends are not at the low load of midnight as the true jump is. That also
risks false jumps in a random walk, so it was not kept. `GapSamplerTest.longRunsThatHideJumpsBetweenFeedersStayWithinThreeStandardErrors` is expected to fail.
