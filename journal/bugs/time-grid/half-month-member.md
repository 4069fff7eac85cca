# A new series of a half-monthly table was forecast at the month's end

**Found by** a model that tested [merged series of a few readings](short-series-in-merged-search.md). In a table of the 1st and the 15th, a series with readings only on the 15th continued on the 31st.

**Cause.** A merged fit stored the interval, but not which days its half months have. Both pairs of days fit such a series, and the first candidate won.

**Fix.** From cluster version 3, the fit stores whether its longest series has the 1st and the 15th. A series takes those days if they give each of its rows the same time as its own do. An earlier fit must be repeated.

**Test.** `SeriesModeTest.halfMonthlySeriesWithOnlyFifteenthsContinuesOnTheDaysOfTheOthers`.

**Cost.** One field in a stored fit.
