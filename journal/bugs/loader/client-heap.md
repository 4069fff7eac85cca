# Many files, or a day with a clock change, exhausted the client's heap

Found by a model that tested 0.6.0.

| Case | Cause | Fix | Test in `LoadCommandTest` |
|---|---|---|---|
| `loader_many_files_exhaust_heap` | The sample and the cell forms of every file stayed in memory | `LoadPlan` opens four files for each core at a time, and releases both once their encoders exist | `heapDoesNotGrowWithFileCount` |
| `loader_clock_change_day_exhausts_heap` | Each row of that day stayed in memory as strings, and all were encoded as one part | `DeferredRows` links each series' rows in a temporary file. They are resolved one series at a time, and sent in parts | `heapDoesNotGrowWithRowsOfClockChange` |

`DeferredRowsTest` compares the spilled rows with their source. A cache of samples was rejected, since it reads evicted files again, and so was a second pass for the
clock change, since it still keeps an instant for each row.

The rows of one series are still resolved in memory, without their cells. A file of many meters that declares no series is one series.
