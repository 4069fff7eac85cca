# The default start ended below the zero start

Case `numerics_poor_local_minimum.py`, found by a model that tested the numerics.

**Symptom.** `(4,0,4)` on 300,000 rows of feeders ended 117 to 236 units of log-likelihood below `initial_values => 'zero'`.

**Cause.** The starting rule does run from zero, but on 1,024 lags. That run stopped at an MA root near -1, while it was still gaining
about 100 units a step, and lost to a run that had finished.

**Fix.** A run from zero that stops for want of lags, with a last gain above 10 units, continues on the longer summaries.

| Attempt, on `(0..5,0..1,1..5)` and four seeds | Fits more than 10 units below the zero start, of 240 |
|---|---|
| None | 4 |
| Repeating the run from zero on 2^14 lags | 2: the way passes a still slower root |
| Continuing on 2^14 and then on 2^18 lags | 0 |

**Test.** `StartingRuleTest.fitIsNoWorseThanThatFromZero`.

**Cost.** 42 of those fits needed the second level, and three the third. All had at least five coefficients besides the mean. The minimum is still a local one.
