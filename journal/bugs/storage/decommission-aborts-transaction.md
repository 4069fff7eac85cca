# Decommissioning aborted open transactions

Case: `core_decommission_aborts_transaction`. Found by a model testing the core.

## How it showed

After a worker was removed, the next SELECT or DELETE of a transaction that had written to it failed with `40001`, although repair had
moved its blocks.

## Cause

The preview of the transaction's statements applied the commit's check to the original lists of replicas, which only the commit
replaces.

## Fix

A preview omits that check. Reads already use the current replicas.

## Tests

`LostReplicaTest.transactionContinuesAfterItsWorkerIsRemoved`.

## Cost

None.
