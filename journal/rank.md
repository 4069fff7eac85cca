# Ranking a search's fits

**Problem.** The first release ranked by `n ln(residual_variance) + 2 K`, each fit on its own rows. It had two faults.

- An order was rewarded for conditioning on hard rows. On `vic_elec` from 2014-01-06 to 2014-03-30, Melbourne time,
  `(1,1,0)(0,1,1)[48](4,1,0)[336]` skips a heat wave and has a variance of 806, against 1,037 for
  `(2,0,1)(1,0,1)[48](0,1,1)[336]`. On their common rows it is 806 against 798, and the day-ahead mean absolute error over
  the next 28 days is 257 against 227.
- It overfitted. A pair of nearly canceling roots on the unit circle fits a periodogram peak, and gains more than AIC charges.

## The same rows

Fits are compared after the longest conditioning prefix of the search's complete fits. The sum of squares there is the
fit's SSE minus that of at most 8,192 first residuals, so it costs no pass, and an MA transient of any length stays in it.

| Option | Why not |
|---|---|
| Estimate every order on the common rows | Coefficients would depend on the search's other orders |
| One start row, from the order list | An order that fails, such as one with too few rows, would shorten or empty the comparison |
| Store sums of squares and score them when read | A later change of the criterion would reorder stored searches |

So a fit stores one score for each distinct conditioning length in the list, at most 256. Differing gap policies need no
treatment: they occur only by default, and on a series with gaps the seasonal orders then fail.

## The criterion

```sh
bin/arimadb bench rank --seed 1001 --cases 300
bin/arimadb bench rank --cases 0 --r-packages datasets --origins 7,8,9,10
bin/arimadb bench rank --cases 0 --r-packages forecast,tseries,MASS
```

**True order.** Six ARIMA(p,1,q) processes with p and q up to 2, searched with `(0..5,1,0..5)`. Tuning used seeds 1 to 120.

**Held-out error.** Fixed before tuning: the geometric mean of the rank-1 model's mean absolute error over that of
`auto.arima` with its defaults, on at most 600 rows. The horizon is 12 for monthly series and otherwise 8. Quarterly and
monthly series use `(0..2,0..1,0..2)(0..1,0..1,0..1)[s]`, and others `(0..5,0..2,0..5)`. Tuning used R's `datasets` at
origins 1 to 3 horizons before the end, and then 4 to 6 too, since the first set separated nothing.

| Criterion | True order, 500 rows | 5,000 rows | Error, tuning (188 cases) | Origins 7 to 10 (98) | Other packages (181) |
|---|---|---|---|---|---|
| First release | 1% | 22% | 1.043 | 1.130 | 1.124 |
| AIC on common rows | 2% | 19% | | 1.103 | 1.152 |
| AICc | 4% | 19% | 1.050 | 1.060 | 1.144 |
| AICc, boundary fits last | 29% | 22% | 1.006 | 1.061 | 1.043 |
| Hannan-Quinn | 43% | 87% | 1.042 | 1.031 | 1.091 |
| Hannan-Quinn, boundary fits last | 66% | 88% | 1.019 | 1.050 | 1.055 |
| BIC | 76% | 99% | 1.059 | 1.038 | 1.047 |
| BIC, boundary fits last | 76% | 99% | 1.031 | 1.043 | 1.095 |
| **Corrected Hannan-Quinn, MA penalty** | 66% | 88% | 0.990 | 1.008 | 1.052 |

The shares are from 300 new seeds, and the last two columns were measured after the choice. The chosen criterion's ratios have
standard errors of 0.021, 0.028 and 0.034, and cases from one series are not independent. Over 100 variants were tried, so
0.990 is optimistic. **The target, a ratio of at most 1, is missed on both confirmation sets**, and by every criterion.

Other variants, on the tuning sets only:

| Variant | True order, 500 and 5,000 rows | Error |
|---|---|---|
| The chosen one | 75%, 92% | 0.990 |
| Without the MA penalty | 52%, 92% | 1.032 |
| Penalty for `at_boundary` instead | 75%, 92% | 1.008 |
| MA threshold 0.99, `1 - 5/m` or `1 - 10/m` | 77%, 92% | 0.989, 0.993, 1.003 |
| A smooth penalty, `-2 ln(1 - modulus^2)` | 82%, 95% | 1.017 |
| Penalty for an AR and an MA root within 0.2 instead | 85%, 95% | 1.012 |
| Corrected BIC, without and with the MA penalty | 88%, 100% | 1.030, 1.032 |
| AICc with the penalty for canceling roots | 48%, 72% | 1.001 |

The first guess was BIC. It identifies orders best, but real series have no true order, and it forecast 7% worse in tuning.
That was not confirmed: it is 3% worse on one confirmation set and level on the other. A fixed
threshold of 0.99 would penalize roots that a long series determines well, so the threshold follows the row count. The
penalty is finite because an over-differenced order can be the best in its list.

**Limits.** The plain and seasonal ratios are 1.00 and 1.02 at the later origins, and 1.12 and 0.97 on the other packages.
`auto.arima` uses the exact likelihood and tries a drift, whereas one search fits a drift in all its differenced orders or in
none. Whether that explains the 1.12 is untested.

The score measures one-step errors. With the `vic_elec` range above cut at UTC midnights, the long order wins on common rows
(801 against 814) and ranks first, although its day-ahead error is 255 against 156. Use `arima_backtest` for long horizons.
