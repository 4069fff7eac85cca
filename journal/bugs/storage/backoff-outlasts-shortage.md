# Compaction waited for up to 90 minutes after a shortage had ended

No script. Found by a model reading the compactor.

**Symptom.** After about an hour in which other work held a worker's memory, a table stayed unclustered for another 60 to 90 minutes. After as
long with a full disk, the same applied to merges, so deleted rows kept their space and small blocks accumulated. One short refusal cost
only 60 to 90 s.

**Cause.** Every refusal doubled the delay up to one limit, which suits a clustering that can never fit and wastes its writes.

**Fix.** The delay is at most 3 minutes after `OUT_OF_MEMORY`, which means that the work would fit alone, and for all merges and rewrites,
which write a few blocks. A clustering that lacks disk space, or can never fit the heap, keeps the long limit.

**Second fix.** That limit also applied after an operator had made room. The leader now notes each worker's usable space before an attempt. From 2 minutes after a refusal,
new space of a sixteenth of the table's size ends the delay. A new or restarted worker counts with all its space. The space after the attempt would be no baseline,
since deleting the attempt's own blocks would look like a gain.

**Tests.** `CompactionSizeTest.compactionResumesWithinMinutesOfALongShortage` and `clusteringThatLackedDiskSpaceResumesOnceThereIsMore`, with injected refusals.

**Cost.** While a shortage lasts, an attempt is wasted every 2 to 3 minutes.
