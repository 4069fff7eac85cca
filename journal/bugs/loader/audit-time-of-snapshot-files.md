# Files with one reading time got an audit timestamp as their time

**Found by** a model that tested [the comparison of candidate times](late-candidate-times.md).

**Symptom.** Each file had the readings of all meters at one time, with `received_at` before `start`. A new table took `received_at` as its time column, without a message.

**Cause.** A timestamp that is constant in each file was exempt from the comparison, as the time of the export.

**Fix.** An export cannot precede its rows, so the constant must precede no default time. Otherwise the load is refused, with both options.
The first fix required only that it follow one of them. A second tester defeated that with one reading that was received two seconds early.

**Test.** `CandidateTimeCheckTest.refusesAuditTimestampBesideTheOnlyReadingTime`, which was an expected failure. The tester's script no longer exists.

**Cost.** A first load of forecasts with a constant `issued_at` has the same shape, and so has a file with rows after its time of export. Both now need `--time-column`.
