# A series of two readings failed a merged search

**Found by** a model that tested 0.6.0: `merged_two_readings_fail_the_search`. A new meter's two readings were 30 minutes and 4 s apart, which counted as its interval.

**Fix.** From estimator version 3, a series with fewer than five spacings takes the interval of the others (`CommonInterval`), also if it has no regular one. Five is the count from which a run of equal spacings already counts as a change of interval.
Only those series are described again, and their pieces carry their own row options, so the other chunks stay cached when a meter is added. The sequential fit applies the same rule.

**Test.** `SeriesModeTest.seriesOfAFewReadingsTakesTheIntervalOfTheOthers`.

**Cost.** One more round of tasks if there is such a series. The sequential fit plans each series three times.
