# A search insisted on a sorted block that its worker had lost

Case: `review_lost_sorted_block`. Found by a model reviewing the design.

## How it showed

One worker returned with an empty disk before the sorted blocks were replicated. Searches timed out, although every committed block had
a replica.

## Cause

The layout used an uncommitted sorted block whenever its only worker was responsive, so every retry asked for the same missing block.

## Fix

An uncommitted block is used only while its worker has neither restarted nor lost a block since the sort began. A read that finds the
file missing, corrupt or unreadable raises that worker's count of lost blocks, so the next retry reads the committed blocks.

## Tests

`DerivedStateTest.sortedBlocksOfAnEmptiedWorkerAreNotRead`.

## Cost

After any restart of a worker, a search fetches that worker's ranges from the unsorted blocks.
