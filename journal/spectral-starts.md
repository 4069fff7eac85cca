# Starts on the spectrum

## Problem

Twelve orders on 30,000 rows took 23, 155 and 735 ms for plain, daily and weekly orders. Half of the first and 72% of the others explored starts: 500 to 1,200 exact
evaluations, which ended at one or two minima for each order. A seasonal evaluation ran the scalar recurrence with its Hessian over all rows, in 0.4 to 0.75 ms.

## Options

| Option | Cost of an evaluation | Verdict |
|---|---|---|
| Eight runs in the lanes of one sweep, as in the prototype | 22 to 33 µs if all lanes are busy | Not built. It needs generated loops for padded shapes, and eight optimizers that take turns |
| Vectors of consecutive rows | I guessed 30 µs, having divided by eight twice. It takes 0.2 to 0.3 ms on a busy machine | Built, for the evaluations that remain |
| **Whittle's approximation on a binned periodogram** | 2 µs plain, 4 daily, 12 weekly | Chosen |

The gain of a seasonal order is that of its plain factor, which is smooth in the frequency, times that of its seasonal factors, which depends only on the phase between two
harmonics. So the periodogram is added into a table of about 100 frequency bands by 40 to 200 phase bands, and an evaluation is a few products of that table with a vector. Its size hardly depends
on the row count. The same starts run on it, and the exact sum of squares continues from the distinct ends.

## When the approximation misleads

It omits the first and last rows, which dominate an order that lacks a difference or has two too many, and a complex MA root next to the unit circle can hide between two bands.
4,850 fits of 240 series with 4,200 to 60,000 rows, a third of them real load, with plain orders up to (5,2,4) and seasonal ones of up to two periods, were compared with the exact exploration:

| Rule | Worse by over 10 units of log-likelihood | Better | Worst |
|---|---|---|---|
| Always trust it | 71 | 32 | 10,547 |
| **Explore exactly as before, unless the best exact run ends at a minimum within 1 in every plain coordinate and within 20% in SSE** | 5 | 5 | 560 |

The difference in SSE alone did not separate the cases: with a limit of 3%, 16 losses of over 10 units remained among 1,840 trusted explorations, against 2 with the distance too. The rule distrusts half of
that survey's orders, most of which are misspecified on purpose, and 2 to 5% of the usual searches on load. No fit ended above a nested order. `bench survey --cases 120 --seed 3100000 --min-rows 4000
--max-rows 70000` found no difference between chunked and sequential fits above 1.4e-12.

A nested order without the seasonal MA term is no longer fitted if its approximation is 2% above the order's exact sum. Comparing the two approximations instead lost 190 units
in 3 of 96 weekly fits, because the first rows weigh differently in the two. A margin of 20 units instead of 2% left one of 1,200 surveyed fits
0.3 units below its nested order: `bench survey --cases 1 --kinds LEVEL_SHIFTS --seed 3200011 --min-rows 9325 --max-rows 9325 --orders '(1,1,1)(1,0,0..1)[48]'`.

The runs first used the optimizer of the fits, whose double-double steps took three times as long as the evaluations. A plain trust-region method in doubles replaced it, and takes other paths: 13 losses
and 8 gains. Runs are now cheap, so three starts at slow MA roots and two at canceling seasonal roots were added. That left 4 losses and 13 gains on these series, and 6 and 8 in
4,474 fits of 240 other series, of which I had seen the results once before adding the seasonal starts. The worst loss was 646.

## What each change gained

Milliseconds of one thread for a search on generated load, on a machine with about three runnable threads a core. Equal runs differ by 20%.

| Change, each on top of the previous | Plain | Daily | Weekly |
|---|---|---|---|
| Before | 19 | 168 | 715 |
| The spectrum | 13.5 | 55 | 360 |
| The Hessian on vectors of consecutive rows, with adjoints instead of second derivatives | | 48 | 236 |
| The final pass on one lane, a vectorized start covariance for the forecast state (85 to 30 ms), fewer nested runs | | 46 | 137 |
| Reusing the last evaluation of a run (73 to 57 and 165 to 141 evaluations) | | 36 | 140 |
| Runs in doubles (14.1 ms before them, in the same hour) | 10.3 | | |
| The further starts, and the rows instead of Toeplitz forms of over `n / 32` lags | | | 121 |

The recursive filter of a plain MA term takes about 30 cycles for eight rows, not the 12 that I had counted. Shorter dependency chains gained 8%, and removing the bounds checks nothing; neither was kept.
An evaluation's time is linear in the rows from 7,000 on, so the caches are not the limit.

Keeping the code around the optimizer out of the C2 compiler saved 3 of its 10 s in a worker's first 1,000 searches. On one-core machines the first call then took 33.1 s instead of 35.6,
and the second 20.5 instead of 18.2, so the options were not adopted.

## The remaining losses

I compared the rule with the exact exploration again, on about 150 generated loads of 5,000 rows with 17 orders each. Three fits lost over 3 units: 9, 50 and 183.
`SpectralRunsTest.fitIsNoWorseThanTheExactExploration` has one of them, and is expected to fail. Always exploring exactly finds it, but would change the bits of complete series, which all versions share.
