# The end of an interval was read as a UTC offset

Case: `loader_interval_read_as_offset`. Found by a model testing the loader.

A correction for `03:00-03:30` overwrote the reading of 06:30.

**Cause.** Intervals were recognized only when adjacent. The refusal of ambiguous cells needed all of them to be short, and did not
exist for `--time-of-day-column`.

**Fix.** `TimeRanges.findKind` needs positive evidence for either meaning, from all pairs of clock times in the file, and both paths
call it. Without evidence the file is refused, and `--time-suffix` decides. Daily times such as `00:00-05:00`, without a `T` or
seconds, now need that option.

**Tests.** `CellConversionTest.refusesIntervalsThatMayBeOffsets` and `decidesBetweenIntervalAndOffsetByForm`.
