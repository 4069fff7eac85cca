# A chunk's filter of the regressors started too late

**Found by** `arimadb bench survey --dirty`, in one of 1,060 cases, while the fixes of 0.6.0's regressions were checked.

**Symptom.** `(1,0,0)(0,1,1)[4]` in two chunks, with gaps and a phase without readings, gave a weak regressor a coefficient 1.9e-6 from the sequential fit's.

**Cause.** Each chunk starts the regressors' filter on a history whose length assumes the decay of a complete series, plus two gaps. Missing readings slow that decay. The only check compared two sums of squares to 1e-8, which is far
coarser than the tolerance of a weak coefficient.

**Fix.** From estimator version 3, a joint fit of several chunks with gaps solves the final regression again with four times the history, until no coefficient moves by 4e-7 of its value (`ProfileLikelihood.confirmHistory`).

**Test.** The case with seed 5178 in `SurveyCommandTest`.

**Cost.** One more pass of the regressors' products for such a fit, which was not timed.
