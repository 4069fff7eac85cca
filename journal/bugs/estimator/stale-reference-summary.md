# A cached summary outlived its reference chunks

Found by a model that tested the previous release's changes.

**Symptom.** With another `--chunk-rows`, an append after `time_to` halved a chunk of the default size. The same search then differed by 3e-8 before and after a coordinator's restart.

**Cause.** Statistics of the reference chunks were cached under the series' own chunks. The reference chunks also depend on rows outside the range.

**Fix.** Their row counts are part of the key.

**Test.** `ReferenceSeriesTest`.

**Cost.** Such an append makes the next search summarize the range again.
