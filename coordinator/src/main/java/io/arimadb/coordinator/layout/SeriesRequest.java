package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkColumns;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.summary.Differencing;
import io.arimadb.rpc.proto.RegressorColumns;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects a series. The caller keeps {@code snapshot} pinned until it has closed the series.
 *
 * @param key with a resolved gap policy
 * @param modelGrid the grid of the model that will be applied to the series; null to infer one
 * @param checksRows whether non-finite values, unresolved duplicates and irregular times fail the request
 * @param waitTimeout how long an operation may wait for workers without progress
 * @param phaseListener told what the series is doing or waiting for, from any thread
 * @param regressorTable the one that the regression of {@code key} names, pinned like {@code snapshot}
 * @param differencings those whose first level the caller expects to need; only a hint
 */
public record SeriesRequest(
        TableSnapshot snapshot,
        SeriesDescriptor key,
        @Nullable TimeGrid modelGrid,
        boolean checksRows,

        UserIdentity owner,
        Duration waitTimeout,
        Consumer<SeriesPhase> phaseListener,
        @Nullable TableSnapshot regressorTable,
        List<Differencing> differencings) {
    public SeriesRequest(
            TableSnapshot snapshot,
            SeriesDescriptor key,
            @Nullable TimeGrid modelGrid,
            boolean checksRows,
            UserIdentity owner,
            Duration waitTimeout,
            Consumer<SeriesPhase> phaseListener) {
        this(snapshot, key, modelGrid, checksRows, owner, waitTimeout, phaseListener, null, List.of());
    }

    public SeriesRequest withRegressorTable(@Nullable TableSnapshot table) {
        return new SeriesRequest(
                snapshot, key, modelGrid, checksRows, owner, waitTimeout, phaseListener, table, differencings);
    }

    public SeriesRequest withDifferencings(List<Differencing> value) {
        return new SeriesRequest(
                snapshot, key, modelGrid, checksRows, owner, waitTimeout, phaseListener, regressorTable, value);
    }

    public ChunkColumns getChunkColumns() {
        RegressionSpec regression = key.regression();
        return new ChunkColumns(
                valueColumnIndex(),
                regression == null
                        ? null
                        : RegressorColumns.newBuilder()
                                .addAllIndexes(Lists.transform(
                                        regression.listSourceColumnNames(), snapshot.schema()::getColumnIndex))
                                .setOmitsNullRows(
                                        !regression.listSourceColumnNames().isEmpty()
                                                // In a table with a primary key, no such row has the time of a reading.
                                                && snapshot.schema().primaryKey() == null
                                                && key.grid().version().isAtLeast(EstimatorVersion.THIRD))
                                .build());
    }

    public SeriesRequest {
        key.selection().checkSingleSequence(snapshot);
    }

    public int valueColumnIndex() {
        return snapshot.schema().getColumnIndex(key.valueColumn());
    }

    /** Returns the selected keys of the chunks, which are times or the positions of a merged series. */
    KeyRangeSet getSelectedKeys() {
        return key.selection().mode() == null ? KeyCodec.IDENTITY.encodeRange(key.timeRange()) : KeyRangeSet.ALL;
    }

    public RowOptions rowOptions() {
        RowOptions options =
                key.toRowOptions().withGrid(checksRows ? key.grid() : key.grid().withoutRequiredGrid());
        return key.selection().mode() instanceof SeriesMode mode
                ? MergedRows.toPositionOptions(options, mode)
                : options;
    }
}
