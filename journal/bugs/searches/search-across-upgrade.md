# A search that spanned an upgrade ranked fits of different values together

It has no script; a model found it by comparing the changelog of 0.4.0 with docs/catalog.md.

**Cause.** The check that a resumed search still has its rows ran only for searches from before 0.3.0, and compared only counts. A
release that draws other values for the same gaps passed it.

**Fix.** A stored fit has the `draw_version` of its release. If a complete fit of the search has another, the remaining fits must have its
row and gap counts, and fail with `55000` if it had drawn values.

**Test.** `ResolvedOptionsTest`.

**Cost.** Such a search must be submitted again. Keeping the old draws instead would have kept their bugs.
