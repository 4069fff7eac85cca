# Passes at slow MA roots

**Problem.** On 3e9 feeder rows, twelve random orders took two passes of 0.43 and 0.28 s, and about one search in six took two more in
[compensated arithmetic](compensated-arithmetic.md). `(2..5,2,1..3)` took 4 to 6 s. The plan was a kernel in the delta basis, which
needs no double-double, and states that are interpolated from the summary's filter energies. Neither was built in that form.

## The doubles were right

Before changing the kernel, each switch to compensated arithmetic was logged with the Newton step in both precisions. On feeders
they were equal: 0.29 and 0.29 step tolerances for (3,2,3) on 1e8 rows, 0.49 and 0.49 for (5,2,3) on 3e9. The wrong guess was
that rounding on the rows caused the disagreement with the summary. A descent on the summary stopped once its step was below
one tolerance, but the rows confirm a start only below a tenth. The descent now returns the end of that last step, which costs
no evaluation. The two steps fell to 4e-5 and 4e-4.

The remaining switches, on over-differenced white noise, came from the estimate that guards a confirmation. It charged every
coefficient with the error that the slowest root amplifies, although that error is a slow signal and moves mainly that root. It is
now weighted by 8 times the square root of the ratio of the two longest time constants.

That weight alone would have been wrong. The error of the step in doubles was measured against compensated arithmetic, in 275
evaluations of 2e4 to 1e8 rows that failed the strict check:

| Estimate | Largest error over estimate |
|---|---|
| The old one | 74, at a double root |
| Weighted | 74, also at single roots |
| Weighted, plus an independent error of 32 eps in each sum (chosen) | 1.2 |

So the old estimate had been too low as well as too high. Of the 244 starts on which rows and summary agreed, 11 more now
switch and 7 fewer. The constant 32 was chosen on these cases; 1,152 survey pairs on other seeds then had no finding.

| Fits with an evaluation in compensated arithmetic | Before | With the last step | With both |
|---|---|---|---|
| `(3..5,2,2..3)`, 16 feeder series of 2e6 rows | 4 of 96 | 0 | 0 |
| `(3..5,2,2..3)`, one feeder series of 3e9 rows | 1 of 6 | 0 | not run |
| `(2..3,1,2)`, 60 series of white noise, 2e6 rows | 15 of 120 | 5 | 0 |

The first column of the noise row also lacks other changes to the summary's objective. On 3e9 rows of white noise, (3,1,2) still
takes one compensated evaluation, 4 passes in all, at 20 to 28 ns/row. A kernel in the delta basis would remove it. It needs a new
kind of filter in all five kernels, another start-up and another error estimate, and was not built.

## States from moments

The first pass ran a whole sweep for every order with a root slower than a lane, only for the lanes' end states. Such a state is
the rows times an impulse response, which is smooth once the fast roots have decayed. On a block of 2,048 rows that ends at least
2,048 rows earlier, a polynomial of degree 19 gives any real exponential to about 1e-16. So 20 moments per block serve every order.

Interpolating the summary's 216 filter states was the alternative. It needs the roots and contour integrals at repeated ones, and
20,480 rows of history. Moments need only the transfer that the scan already has. Four probes between the nodes reject an
oscillating response, and the sums' sweep checks the states as before. On 3e9 rows the mismatch of six orders fell 4.5 to 4.8
times, probably because 720 terms round less than 74,000 steps.

The state pass then reads about 3% of the rows. `PassBatcher` runs it first and holds back the orders that need none, so the rows
are read and differenced once. The round trip remained [until later](one-pass.md): without it, the coordinator would need every chunk's moments and
several thousand rows of its history.

A mistake: the class was first called `LaneMoments`, which matches a pattern in `jvm.options` that keeps code in C1. Its vector loop
allocated, and the first search took 3 to 7 s.

## Each change's gain

One reference worker's share: 49 chunks of 596,003 feeder rows, and eight lists of twelve orders from `(0..5,0..2,0..3)` at their
fitted coefficients. The figures are the computing thread's CPU on an otherwise idle virtual machine (Zen 3, AVX2). All variants ran at
once, six times, and each row adds one change to the row above. The host's speed varied between runs, so the ranges overlap,
but every row's search was faster than the one above it in every run.

| Milliseconds, median | Search (range) | Its first pass | First search of a process | Warm-up, all threads |
|---|---|---|---|---|
| b2fdd20 | 671 (575-770) | 260 | 942 | 9,900 |
| Moments | 609 (506-686) | 198 | 881 | 10,400 |
| State pass first | 556 (476-618) | 32 | 889 | 10,400 |
| Loops split at 16 registers | 522 (474-586) | 33 | 744 | 7,600 |
| Centering in memory order | 497 (444-558) | 33 | 703 | 7,800 |

Without moments, running the state pass first gained only 2% (574 to 565 ms, three runs). The two passes of
`(2,0,1)(1,0,1)[48](0,1,1)[336]` went from 660 (583-778) to 639 (549-764) ms, with the register limit. The last two rows change nothing on
AVX-512, where a search went from about 310 to 260 ms on a loaded machine. Through psql, on two workers of two cores and 6e7 rows,
a repeated `(2..5,2,1..3)` took 0.55 s in one run.

No consistent gain, in three runs each: deriving each difference from the one below, running orders with equal d in sequence, tiles of
256 or 1,024 steps, and `VECTOR_ACCESS_OOB_CHECK=0`, which was slower. Seasonal tiles of 64 steps were slower and those of 256 no faster.

## Remaining headroom

The multiply-adds of a search take about 200 ms on AVX2, and one read 13 ms. The generated loops are 80% of the 497 ms, and reading
and differencing 8%. So a scan shared between concurrent searches could save at most that 8%, and was not built. Small shapes are bound by
latency, because the two halves of the lanes run in turn: (1,1,0) takes 0.32 ns/row against 0.17. Applying the AR filter after
the MA filter would save q multiply-adds and the centering loop, but cancels more digits; it was not tried.
Seasonal orders still take a complete sweep from zero, about 45% of their time.
