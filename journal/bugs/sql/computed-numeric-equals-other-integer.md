# A computed numeric equaled another long integer

**Found by** the models that fixed [the comparisons of stored numerics](numeric-combined-with-long-integer.md).

**Symptom.** `WHERE id + 0 = 871687120000000011` matched the stored 871687120000000000, also in a DELETE. A cast of that integer from text to `numeric` gave the latter.

**Cause.** The integer was rounded to the type of the computed value, a double.

**Fix.** That double may be rounded already, so no exact result exists, and `ComputedNumerics` fails with `22003` instead. A literal or parameter fails only for a row that ties with it, under any operator.
Any other operand of an equality fails if its double would round it, which keeps joins and IN subqueries hashed. A scan cannot see which rows tie, so it refuses an equality of a `bigint` column with a computed value above 2^53.
The cast from text refuses an integer that it would round, as COPY does.

**Rejected on paper.** Comparing the double as the number that it prints as would make `avg(n) >= min(n)` false, and `n / 1.0 = n` too, without an error. Failing in the arithmetic would refuse every large sum or product.

**Open.** The result itself has 15 digits, so `id + 1 = id` can be true. `<` and `>` with a `bigint` column or subquery still compare doubles: a check of both operands would turn range joins into nested loops.

**Tests.** `NumericComparisonTest.refusesToRoundAnIntegerToAComputedNumeric` and the two tests after it. `comparesAllDigitsOfAComputedNumeric` is expected to fail.

**Cost.** A statement that matched such integers approximately now needs a cast to `double precision`. So do some that were right: `= ANY (ARRAY[9223372036854775807, 7])`, INTERSECT, EXCEPT and an IN list of parameters fail
although no row is near that integer, and so does its text in `::numeric > 5` or `::numeric::float8` (`acceptsALongIntegerThatTiesWithNoComputedNumeric` is expected to fail).
Such a literal in an IN list is a separate equality, so a list of 1,500 of them took 11 s against 1.2 s on an overloaded machine. Until cluster version 3, the coordinator computes these comparisons. It always computes `IN` of a `bigint` with a subquery of computed numerics.
On 3 million rows, `id + 0 = ts / 2` took 0.49 s against 0.41 s on the coordinator, and `id + 0 = ts` did not change (medians of alternating runs on an overloaded machine).

**A regression of the fix,** found by a model that tested it: the check returned NULL for a NULL parameter, so `price * 100 IS NOT DISTINCT FROM $1` matched all rows, also in a DELETE. It now receives 0 for NULL.
No release has that bug, and `distinguishesAComputedNumericFromNull` shows it.
