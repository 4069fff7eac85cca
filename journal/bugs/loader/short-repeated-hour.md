# Two series in the repeated hour looked like one

Found by `RepeatedHourPropertyTest`, which then skipped such files. In a file of little more than that hour, two undeclared series with one occurrence each, or a resent row, had the local
times of one exact series, and half of the rows were stored an hour early.

Cause: `ClockChangeResolver` accepted an exact interval without any row around the hour.

Fix: unless the series has rows on both sides of the hour, no row may occur twice, and either the series are declared or no column varies other than the times and the only reading.
Requiring rows on both sides alone would refuse every daily file of a zone whose clocks change at midnight.

Test: `RepeatedHourTest.refusesOnlyTheHourFromTwoSeriesOrSentTwice`, and `RepeatedHourPropertyTest`, which skips no file.

Cost: such a short file with several readings, or with constant ones, needs `--repeated-hour`. One undeclared series that ends in the hour, followed by another that starts in it with the same
interval, is still read as one.
