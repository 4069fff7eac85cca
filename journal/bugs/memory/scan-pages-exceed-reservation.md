# A scan's pages of repeated texts exceeded their reservation

Found by a model that read the code after a crash in `HeapStressTest`. Heap dumps later showed [another cause](listed-series-ids-exhaust-heap.md) of such crashes.

**Cause.** A scan sized its pages and its reservation by a block's stored bytes, in which a repeated text counts once. A page that was meant to have 256 KiB could have 11 MB, since a worker checked its size only between batches.

**Fix.** A request names the page's bytes, and the worker ends the page at that row. The reservation adds 256 bytes for each text, and no page exceeds what was reserved for its block. The next request's row limit, that bound and the reservation then follow the last page's mean row.

**Failed attempt.** At first the bound stayed at the estimate, and a model that tested it found scans of repeated texts of 20 KB 4 to 10 times slower.

**Tests.** `TableReaderTest.pageOfRepeatedTextsFitsItsReservation`, `BlockQueriesTest.pagesOfRepeatedTextsStayWithinTheRequestedBytes`.

**Cost.** Long texts take more pages, and a worker decodes the batch that overflows a page twice. A worker of 0.6.0 ignores the limit, so during an upgrade a block's first page from it can still be too large.
