# Many files, or a day with a clock change, exhausted the client's heap

Found by a model that tested 0.6.0.

| Case | Cause | Fix | Test in `LoadCommandTest` |
|---|---|---|---|
| `loader_many_files_exhaust_heap` | The sample and the cell forms of every file stayed in memory | `LoadPlan` opens four files for each core at a time, and releases both once their encoders exist | `heapDoesNotGrowWithFileCount` |
| `loader_clock_change_day_exhausts_heap` | Each row of that day stayed in memory as strings, and all were encoded as one part | `DeferredRows` links each series' rows in a temporary file. They are resolved one series at a time, and sent in parts | `heapDoesNotGrowWithRowsOfClockChange` |

`DeferredRowsTest` compares the spilled rows with their source. A cache of samples was rejected, since it reads evicted files again, and so was a second pass for the
clock change, since it still keeps an instant for each row.

The rows of one series are still resolved in memory, without their cells. A file of many meters that declares no series is one series.

Cost: temporary disk space of about 40 bytes for each deferred row beside its text. Seconds for two alternating runs with a heap of 3 GiB, on eight cores of a busy machine:

| File | Before | After |
|---|---|---|
| Two rows | 1.6, 1.6 | 1.5, 1.4 |
| 960,000 periods of an ordinary day | 2.9, 3.1 | 2.9, 3.2 |
| 1,000,000 periods of the day in autumn | 7.9, 5.6 | 4.8, 6.1 |
| 2,100,000 local times of 150,000 meters | 8.2, 7.8 | 7.0, 6.9 |
| 1,500 files | 6.6, 7.2 | 6.4, 7.7 |

The last three also load in 256 MiB on two cores, and so does the day in autumn without `--series-columns`.
