# Roots of sparse polynomials failed with an internal error

Case `analyst_companion_eigenvalues.py`, found by a model that tested the analyst's functions.

**Symptom.** `(0,1,6)` of a monthly tariff, and `arima_roots` of hourly load repeated to half hours, failed with `XX000`.

**Cause.** EJML's QR iteration does not converge on some companion matrices whose coefficients are mostly 0 or rounding errors: 226 of 20,000 random ones.

**Fix.** `LagPolynomials`, through which all roots are found, then uses the decomposition of Hipparchus, which solved all 226. The other polynomials keep their bits.

**Test.** `LagPolynomialsTest`.

**Cost.** None.
