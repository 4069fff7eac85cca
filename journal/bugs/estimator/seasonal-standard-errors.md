# Standard errors of seasonal orders with a slow MA root were off

Case `numerics_seasonal_standard_errors.py`, found by a model that tested the numerics.

**Symptom.** With a plain MA root at 0.9999 in a seasonal order, standard errors were up to 2.7% off.

**Cause.** Their Hessian came from the summary's Toeplitz form, whose rounding error grows with the cube of the root's memory. `HessianCheck` skipped
it, since the condition number was moderate.

**Fix.** An order without the modal form takes its Hessian from the rows if an MA inverse root exceeds 0.998. The largest error in two orders was
3e-7 at 0.9975, 2e-5 at 0.999 and 4e-2 at 0.9999; above the limit it is now 2e-11.

**Test.** `StartingRuleTest.seasonalOrderWithASlowMaRootHasTheStandardErrorsOfTheRows`.

**Cost.** The passes of those fits compute second derivatives. They were no more numerous.
