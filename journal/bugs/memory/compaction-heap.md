# Compaction ended workers with OutOfMemoryError

Cases: `storage_compaction_crashes_workers`, `review_uneven_row_width`, `stress_one_time_clustering_crashes_workers`. Found by three
models, testing storage, reviewing the design and stressing memory.

## How it showed

One load made every worker that sorted or merged it exit, again after each restart. The loads had a text repeated for each meter, long
texts in 2% of the times, or 800 columns with 70,000 rows at one time.

## Cause

Sizes came from the compressed size or the table's mean row, the reservation was capped at one step, and the limit of a block was
checked only after all pages were encoded.

## Fix

`RewriteMemory` counts what a sort or merge allocates: fetched slices, columns, decoded strings and encoded pages. The sender of text
columns counts too. The reservation grows without waiting, and the work fails at the first refusal. The encoder checks its limit after
each page.

A worker sorts a refused batch one range at a time. If a single unsorted range is refused, the whole clustering is abandoned, because
the blocks that span it would keep a second copy of all other ranges. A merge that is refused, or that outgrows its planned size by 4
MiB, is halved down to 8 blocks. Refusals back off from 1 minute to 1 hour.

Splitting a refused range was considered and not built. Ranges are derived from row counts alone, so the next plan would find the parts
unclustered and rewrite them without end. It needs decoded sizes in the catalog.

## Tests

`RangeSorterTest`; `CompactionSizeTest.mergeThatWouldMultiplyItsSizeIsSplit` and `refusalDelayDoublesUntilTheRowsAreReplaced`.

## Cost

A table with a range that needs over a quarter of a worker's heap, or a block over 63 MiB, stays unclustered. It can be read and
fitted, but each cold search moves its rows. Sorts that used to succeed by exceeding the budget of a small heap are refused too.
