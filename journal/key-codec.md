# Keys, times and ranks as separate types

## Problem

`KeyRange` meant three things: storage keys, the times that a user selects, and the ranks of a filtered column's values. All were
longs, and a key equals its time, so no test could tell them apart. A table of many series is planned with a packed 64-bit key (time
partition, series ordinal, time within the partition). There, one range of times is several ranges of keys, and each place that
passes a time as a key would compile and select the wrong rows.

## Options

Nothing was measured: the change adds one small list for each statement or fit, and no work for each row.

| Option | Outcome |
|---|---|
| A 128-bit key, or a row key object | Rejected. It changes blocks, the sort, tombstones and every stored format |
| One generic `Range<Unit>` with a phantom type | Rejected. Accessors would keep one name for three meanings, and overloads on the unit erase to one signature |
| `KeyCodec` as an interface | Deferred until a second encoding exists. Callers get the codec from the schema, so they will not change |
| `encodeRange` returns one `KeyRange` | Rejected. Each caller would need a loop later |
| **Three records, and a codec that returns a `KeyRangeSet`** | Chosen |

`TimeRange` is not named `TimeInterval`, because the option `time_interval` is the step of a time grid. `RankRange` has no set type:
`RankSet` (formerly `KeySet`) already produces sorted, disjoint ranges, and a filter only iterates over them. On the wire, ranks
still use `KeyRangeMessage`.

`encodeRanges` promises exactly the keys of the given times, because DELETE turns them into tombstones and SELECT drops the condition.
With a packed key, the exact set has a range for each series in each partly selected partition. A scan will rather want whole
partitions and a filter, which is a second method. There is no `encodeKey` for a row, since nothing would call it yet.

## Code that uses the codec

| Direction | Callers |
|---|---|
| Times to keys | `TableSource.evaluateKeyRanges` (scans and aggregates), `DeleteCommand.deleteRows`, `SeriesRequest.getSelectedKeys`, `ChunkDemand`, `TableSnapshot.hasChangedRowsSince`, `ForecastWarnings.countNulls` |
| Keys to times | The messages of `TableReader`, `LossReport` and `SeriesProvider.planIntervals` |

## Code that still reads a key as a time

The codec covers ranges, and not rows. This list comes from searching for the uses of `timeColumnIndex`, `keyColumnIndex`, `KeyRange`
and `formatKey`. No test has run with a key that differs from its time.

| Code | Assumption |
|---|---|
| `ReplicatedTables` and `RangeSortJob`, which pass `timeColumnIndex` as `keyColumnIndex` | The time column's values are the keys that `BlockEncoder`, `RowBatch.sortByKey`, `KeyRangeSet.coverKeys`, `RangeSorter`, `SliceSorter`, `SliceConcatenator` and `BlockCompactor` sort and store |
| `GeneratedBlock`; `ChunkProcessor.writeOutputs` (residuals) | They write blocks whose column 0 is both key and time |
| `PendingRows.deleteBufferedRows` | Tests the times of buffered rows against deleted keys |
| `BlockCursor` and `BlockQueries` | Return, filter and aggregate the key column as the time column |
| `OrderedScan`; `TablePushdown.extractOrder`; `TableSource.open` | Key order is time order, within a range and from range to range. `OrderedScan` also merges by the time column's values against the blocks' key ranges |
| `ChunkBuilder`, from what `BlockSliceReader` and `OverlayCache` read | Stores keys in `KeyRuns` and `Readings`. From there on they are times |
| `ChunkViews` (`RowSelection.range`); `ChunkContents` (`DefectQuery.duplicates`) | Compare a range of keys with those times |
| `SeriesAssembler` | Requires one range of keys (`getOnlyElement`), compares it with a chunk's first and last time in `needsSelection`, and takes chunks in key order as time order |
| `SeriesProvider.countDefaultChunkRows` | Passes the last keys of planned intervals to `ChunkBoundaries`, which compares them with times |

Other code says "key" and means a time, so it needs only a rename: the module `model` (`RowOptions`, `Readings`, `KeyRuns`, `TimeGrid`,
`SeriesColumns`), `KeyReader`, `DrawPlanner`, `PrecedingSeasons`, stored fits and forecasts, the legacy `SearchDefinition.key_range`,
`ColumnType.formatKey`, `ColumnTypes.toKey` and `TimeConverter`. The loader (`SortedKeys`, `Replacement`, `TableLoader`) holds times in
`KeyRange`, but sends them to the server only as SQL text.
