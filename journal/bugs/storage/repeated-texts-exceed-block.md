# Copying a table of long series ids failed with `54000`

Found by `HeapStressTest`: `CREATE TABLE ... AS SELECT *` from 25,000 series with ids of 224 bytes failed with "a block of 286720 rows needs at least 66084114 bytes".

**Cause.** A worker checked a block's size only after each batch, and a scan's batch of well-compressed pages can exceed a block. It also counted a batch's few distinct strings once for each page,
although the sort by time puts each in every page.

**Fix.** With texts, the size is checked every 4,096 rows, and counts each row's own texts.

**Test.** `TableOutputTest`.

**Cost.** One pass over the texts and one copy of their rows, which were not timed. Rows with long texts that still repeat after the sort get more and smaller blocks.
