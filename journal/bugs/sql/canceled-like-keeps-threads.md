# A canceled LIKE kept the workers' threads

**Found by** a model that tested 0.6.0: `sql_canceled_like_blocks_all_queries`.

**Symptom.** After a LIKE of two long texts had timed out, no other query of a large table ran.

**Cause.** The match takes the product of the lengths, and neither it nor the loop over a batch's rows checked for an interruption.

**Fix.** Both check now. So do the other loops that are not linear: the search of `split_part`, the sort of a window, and a regular expression whose groups backtrack without reading a character, such as `(|)(|)...`.

**Test.** `LikePatternsTest` and `InterruptionTest`. The sort has none.

**Cost.** A regular expression with three groups took 4.0 and 4.1 s against 3.5 s on 3 million rows, on a busy machine.
