# Unix milliseconds were refused for a new table of many series

Found by a model that tested 0.6.0. Case: `reports_epoch_milliseconds_refused`.

Cause: a new table always had the `time_resolution` `'second'`, whose keys hold integers within ±2^39. Fix: it gets the coarsest one that holds the sampled integers, and the printed
statement names it. The integers are stored as they are, so no unit is guessed.

Test: `LoadCommandTest.createsTableOfSeriesWithUnixMilliseconds`. Cost: none. Unix microseconds allow 2,048 series, and nanoseconds fit no key.
