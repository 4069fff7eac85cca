# A seasonal fit ended with a step that no pass had checked

It has no script: a model read it in [the journal](../../seasonal-roots.md), and one that tested the numerics found no wrong result from it.

**Cause.** To save a pass, an order with an extrapolated start took its last Newton step of up to 1e-7 without an evaluation. Its residuals and
Hessian were those before the step.

**Fix.** The shortcut is removed, and with it `UnevaluatedStepTest`, which required it. Every fit ends at a point that the rows evaluated.

**Test.** `StartingRuleTest.fixedWeeklyProfileTakesFewStepsToTheMinimumOfTheZeroStart` compares such a fit with the zero start.

**Cost.** At most one evaluation for those orders.

The other half of that finding, the boundary tolerances, is unchanged. `RoundingCheck` propagates each accepted mismatch to the step, and switches to
compensated arithmetic where it could matter ([boundary-check.md](../../boundary-check.md)).
