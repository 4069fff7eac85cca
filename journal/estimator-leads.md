# Leads about fits, tried on real processes

| Lead | Result |
|---|---|
| Boundary fits of series with huge spikes were 3e-6 to 3e-4 off | Not reproduced: 288 fits of `(0..2,1..2,1..3)`, with spikes of 1e4 to 1e10, were within 1e-6 of a double-double reference |
| The stored coefficients of a thrice-integrated series give another log-likelihood | Confirmed with `d = 0` and 500,000 rows, by up to 6e-4; at 30,000 rows, 6e-9. The values are about 1e14 residuals, so the last bit of a coefficient shows. The reported value is that of the minimum. Only coefficients longer than doubles would remove it |
| With breaks, `rank` compares differently shifted values | Confirmed. A jump of 4 standard deviations is above 10 of one phase, so only seasonal orders shift it. It raised the variance of (2,0,0) by 13%, and changed no rank between a seasonal and a plain order. One rule for both would make the seasonal order carry a jump far above its residuals, so it is unchanged. A larger jump in a gap of under eight seasons did change ranks, and is [fixed](bugs/gaps/rank-across-jump.md) |
| 96 seasonal orders with periods near 4,090 did not finish in 8 minutes | Not reproduced: they took 9 s on 40,000 rows and 22 s on 1.2 million. A short search of the same user took up to 8.5 s meanwhile, instead of 0.3 |
| A seasonal fit with gaps may hold up other searches | Not reproduced: beside a weekly model of a million rows with 5% missing, a short search took at most 0.5 s |
| Pure AR orders on a periodic series without noise "did not converge" in 6 of 24 fits | [Fixed](bugs/estimator/periodic-ar-fits.md#a-cycle-without-noise) |
| After 1,000 stuck readings, `(1,0,0)(0,1,1)[48]` has an interval half-width of 2 | [Fixed](bugs/time-grid/stuck-meter-interval.md) |
| Hourly weekday rows in New York are forecast on Saturdays, and jittering quarter ends in Auckland a day early | [Fixed](bugs/time-grid/zoned-calendars.md) |
| A thrice-integrated series' log-likelihood misses the sequential fit's by over 1e-6 | Not reproduced in one process: five orders on nine series of up to 1.5 million rows, in 7 and 400 chunks, agreed within 1e-7 |
| The loosened boundary tolerances move a fit | Not reproduced in one process: `(1..3,2,3)` on 15 series of [zero-start noise](boundary-check.md), in 7 and 400 chunks, all completed within 1e-7 |
| Under `'interpolate'`, forecast standard errors differ from R's | By 0.5% with 5% missing, and 1.5% with 20%. R estimates the variance again on the readings, whereas the fit divides its sum of squares by their count |
