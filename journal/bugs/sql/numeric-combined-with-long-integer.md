# A long integer was rounded where it met a stored numeric

**Found by** the models that fixed and tested [the comparisons](numeric-compared-as-double.md).

**Symptom.** `array_position`, `<@`, INTERSECT and EXCEPT took 871687120000000011 for the stored 871687120000000000. UNION and `coalesce` returned the latter, and the difference of the two was 0.
A cast of an array of bigints to `numeric[]` rounded too. `id < n` on 19 digits was slow, and five nested comparisons failed with `54000`.

**Cause.** The common type of the two is a double. The exact comparison went through text several times for each row, and repeated its operand.

**Fix.** `StoredNumerics` calls the functions of `ExactNumbers`. The array functions compare the same keys as `=`. INTERSECT and EXCEPT keep the type of their first branch, and drop the rows of the others that it cannot hold.
`+`, `-`, `%` and `div` round only their result. No type holds every stored value and every bigint, so UNION, CASE, `coalesce`, `greatest` and the like fail with `22003` for an integer that would be rounded, as an INSERT does.

A computed value, such as `id + 0` or `sum(id)`, has [its own file](computed-numeric-equals-other-integer.md).

**Test.** `NumericComparisonTest.combinesWithLongIntegers` and `refusesAResultThatWouldRoundAnInteger`.

**Cost.** Workers of 0.6.0 lack the functions, so until cluster version 3 the coordinator computes these expressions. `bigint EXCEPT numeric` is now reported as `numeric`.
On 3 million rows, `id < n` on 19 digits took 0.33 s instead of 4.3 s on a worker, and 0.6 s instead of 8.4 s on the coordinator. `sum(id - ts)` took 0.55 s against 0.48 s (single runs on a busy machine).
