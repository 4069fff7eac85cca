# Checking the summary's Hessian before it gives standard errors

**Problem.** `bench survey` found a standard error that was off by 2.8e-3 (limit 1e-3): `(3,0,5)` on 17,153 rows of `ZERO_START`, seed 31.
Three MA roots near -0.9 nearly cancel three AR roots. The elements of the summary's Hessian had a relative error of 8e-10, and its
condition number (the sum of the variance inflation factors) was 1.7e7. Only the summary's sum of squares was checked, and that was accurate to 3e-14.
A comparison with the rows' compensated Hessian in 3,300 fits found a second class: an AR root next to 1 or -1, with condition numbers
above 1e11 and errors of up to 3e-3.

| Option | Result |
|---|---|
| Limit the condition number | No limit separates the cases. Feeder fits have condition numbers up to 7e10 and errors of at most 1.3e-6, and a slow MA root gave 5e12 with an error of 1e-9 |
| Evaluate the summary again with each coefficient moved by one ulp (chosen) | In 50 fits with errors from 1e-12 to 4e-2, the change in the standard errors was mostly within a factor of 15 of the error. Once it was 170 times too small, so two samples are taken |

A Hessian whose standard errors change by more than 2e-5 is rejected, and the rows supply it. The check is skipped below a condition number of 1e5.
It measures rounding, not truncation: the truncation of the lags changed standard errors by at most 3e-5 at condition numbers below 1e9.

Reusing a compensated Hessian after a step shorter than 1e-5 was removed too. It saved 20 of 288 ns/row in
[one fit](delta-basis-kernel.md), and nothing bounded its effect on the standard errors.
