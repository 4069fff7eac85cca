package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkColumns;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.rpc.proto.RegressorColumns;
import io.arimadb.storage.KeyRangeSet;
import java.time.Duration;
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
 */
public record SeriesRequest(
        TableSnapshot snapshot,
        SeriesDescriptor key,
        @Nullable TimeGrid modelGrid,
        boolean checksRows,

        UserIdentity owner,
        Duration waitTimeout,
        Consumer<SeriesPhase> phaseListener,
        @Nullable TableSnapshot regressorTable) {
    public SeriesRequest(
            TableSnapshot snapshot,
            SeriesDescriptor key,
            @Nullable TimeGrid modelGrid,
            boolean checksRows,
            UserIdentity owner,
            Duration waitTimeout,
            Consumer<SeriesPhase> phaseListener) {
        this(snapshot, key, modelGrid, checksRows, owner, waitTimeout, phaseListener, null);
    }

    public SeriesRequest withRegressorTable(@Nullable TableSnapshot table) {
        return new SeriesRequest(snapshot, key, modelGrid, checksRows, owner, waitTimeout, phaseListener, table);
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
                                .build());
    }

    public SeriesRequest {
        checkSingleSeries(snapshot);
    }

    /** Throws if the rows of {@code table} are not one series. */
    public static void checkSingleSeries(TableSnapshot table) {
        if (table.schema().hasSeriesColumn()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "table \"%1$s\" has a series for each value of \"%2$s\", and this function reads one; copy it with CREATE TABLE ... AS SELECT ... WHERE %2$s = ..."
                            .formatted(
                                    table.name(),
                                    table.schema().getSeriesColumn().name()));
        }
    }

    public int valueColumnIndex() {
        return snapshot.schema().getColumnIndex(key.valueColumn());
    }

    /** Returns the storage keys of the selected times. */
    KeyRangeSet getSelectedKeys() {
        return snapshot.schema().getKeyCodec().encodeRange(key.timeRange());
    }

    public RowOptions rowOptions() {
        return key.toRowOptions().withGrid(checksRows ? key.grid() : key.grid().withoutRequiredGrid());
    }
}
