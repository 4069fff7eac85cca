# A very large mean moved the AR and MA coefficients

Case `numerics_rounded_mean.py`, found by a model that tested the numerics.

**Symptom.** With a mean of 1e9 to 1e13 standard deviations, coefficients missed the minimum by up to 3e-3. `fit --sequential` repeated the error.

**Cause.** In doubles, the rows are evaluated at the rounded mean, and a quadratic expansion adds the remainder. It omits the remainder's
square in the other coefficients' gradient. The summary has the same error, so the two confirmed each other.

**Fix.** `RoundingCheck` bounds that term, so such a fit continues in compensated arithmetic, which takes the exact mean. The sequential fit
always ends in compensated arithmetic.

**Test.** `RoundingErrorTest.lastBitOfAHugeMeanMovesNoCoefficient`.

**Cost.** A few compensated passes for such a series, and one for each order of `fit --sequential`.
