# An open transaction's deleted keys were outside the memory budget

Case: `stress_unreserved_transaction_deletes`. Found by a model testing the system under load.

**How it showed.** One transaction of DELETE statements with scattered keys ended a coordinator with 512 MiB of heap after 4.5 million keys.

**Cause.** Its statements were neither reserved nor limited until COMMIT, which could hold only 235,000 of them. The row copies of savepoints were
not reserved either.

**Fix.** `TransactionMemory` refuses a statement with `54000` once the record would exceed 4 MB, and reserves ten times the record's size. A savepoint
whose copy does not fit writes its rows as a block.

**Test.** `TransactionMemoryTest`.

**Cost.** A large DELETE can queue, or fail with `53200`, while its user's share is full.
