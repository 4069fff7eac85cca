# One pass for slow MA roots

**Problem.** Nearly every search on feeders had a pass for the states before the pass for the sums. On the reference cluster it took
0.2 s of 1.24 s, although it reads 3% of the rows: it is a round trip that waits for the slowest of 100 workers, and it moves a state for
every chunk and order three times. On 3e8 rows the 72 orders of `(0..5,0..2,0..3)` fall into these classes:

| Decay length | Orders | Slow roots |
|---|---|---|
| Up to 120 rows | 33 | None. Already seeded |
| 1,000 to 2,600 | 23 | `1 - r` near 0.02; in `(0,0,1..3)` at or near -1 |
| 1e4 to 2e8 | 15, all with d = 2 | Real, next to 1 |
| 11,700 | (5,1,3) | A complex pair at an angle of 1 |

The plan had been to interpolate the states of real roots. That alone would not have moved the median: four orders oscillate, so half of
all searches would still have waited for the round trip.

## Options

| Option | Outcome |
|---|---|
| Run the fast orders' sums during the state pass | Not built. It hides at most 45 ms of a worker's time, and adds a read of 22 ms and a third set of messages |
| Return the sums as a quadratic in the start state | Not built. No pass would start from the true states, and the correction cancels several digits |
| Interpolate the end states of the summary's 216 filters | Not built. It needs the roots and partial fractions, which lose digits at close roots |
| **Seed from a longer history** | Chosen up to 4,096 rows, and up to a lane for roots that oscillate |
| **Moments in the logarithm of the lag, at the coordinator** | Chosen for slower real roots |

**Seeds** used to run in scalar code, at about 24 ns a row until that was compiled. The rows before a lane are the previous lane's, one element
earlier in memory, so one shifted copy lets a single vector sweep seed all eight lanes. Workers cache the long histories that they read
from their peers, which the seasonal seeds had introduced.

**Prediction.** On a logarithmic scale all real exponentials have one shape, so 104 Chebyshev nodes for the lags from 128 to 2^21 give
any of them to 2e-15, and its product with the lag to 4e-14. Pieces of one octave would need 280 nodes. With the last 128 rows, a chunk is
232 numbers, which workers derive from their [block moments](slow-roots.md#states-from-moments) in about 1 ms. For 5,000 chunks that is 9 MB once for
each d that needs it, and a write fetches only the changed segments. The pass and its check are the former second pass, so a bad prediction costs
time and nothing else. With 5,097 chunks, predictions took about 19 ms of the leader's CPU in a search.

## What went wrong

- Rows before the series were first taken to equal its first row, so that their differences are small. With d = 0 they are inputs
  themselves, and the prediction was wrong by half the state. A test found it; the boundary check would have hidden it as one more pass.
- The probes reject a nearly double root, whose derivative grows with the cube of the lag. It keeps its state pass.
- Seeded passes had a stricter tolerance than corrected ones. Once slower roots were seeded, double roots missed it by rounding alone, 2e-12
  against 1e-12, and wasted a whole pass. Both now have one tolerance, and both report their mismatch to the optimizer.

## Result

Passes for all 72 orders on three series of 9e6 rows in 128 chunks, before oscillating roots were seeded beyond 4,096 rows:

| Series | State passes, before / after | Passes for sums, before / after |
|---|---|---|
| Feeders | 118 / 5 | 217 / 217 |
| Load-shaped | 110 / 38 | 216 / 216 |
| Random walk | 144 / 66 | 241 / 241 |
| White noise | 148 / 63 | 243 / 242 |

With that too, every order with MA terms took one pass on four feeder series of 6e7 rows. A worker's CPU for a search fell by 7%
([the table](kernel.md#the-pass-of-a-warm-search)); the gain is the round trip. With the first part alone, a warm search on 30 one-core workers took about 0.75 s.

**Still two passes:** a slow root at 1 together with an oscillating one that outlasts 128 rows; a root slower than a lane with a mean; and
(p,2,1) on white noise, whose predicted derivative state is off by 3e-10 from rounding, so its sums run twice.

Afterwards `bench survey` had no finding in 6,360 pairs on new seeds, 2,760 of them with chunks long enough for predictions.
