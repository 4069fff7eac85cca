# A likelihood's standard errors were 10% off

**Symptom.** `(1,1,1)(0,1,1)[4]` on a series with huge level shifts, with the roots 0.966, 0.971 and 0.9995. It took about 250 random series of that kind to find one.

**Cause.** I expected the truncation error of the valley's long differences. But the steepest curvature changed by 5% between neighbouring points: the gap solver's gradient had a noise of 1e-9, which its own check
allows, and the step of 1e-7 assumes the noise of a filter.

**Fix.** The differences give each mixed derivative twice, so their asymmetry measures every kind of error at no cost. It was 0.56 here, and is usually below 1e-6. From estimator version 2, above 1e-3 the Hessian is computed again with
central differences 1,000 times as long, and the more symmetric one is kept. The error fell below 1e-4. A model with one coefficient has no such check.

**Test.** The `LEVEL_SHIFTS` case of `SurveyCommandTest`.
