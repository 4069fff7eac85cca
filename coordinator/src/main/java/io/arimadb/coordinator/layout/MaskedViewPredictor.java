package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.ViewPredictor;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridInference;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.KeyRange;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Predicts the views of {@link SeriesAssembler} for plain orders, from the shortest spacing of the first chunk with few gaps. Not thread-safe. */
final class MaskedViewPredictor implements ViewPredictor {
    /** With more grid times for each reading, the shortest spacing is probably not the interval, and the view could be far larger than the chunk. */
    private static final double MAX_TIMES_PER_READING = 1.25;

    private final RowOptions options;
    private final KeyRange selectedKeys;
    private final SeriesColumns columns;
    private boolean hasInferredGrid;
    private @Nullable TimeGrid grid;

    MaskedViewPredictor(SeriesRequest request) {
        options = request.rowOptions();
        selectedKeys = requireNonNull(
                Iterables.getOnlyElement(request.getSelectedKeys().ranges()));
        columns = SeriesSchemas.describeColumns(request.snapshot().schema(), request.valueColumnIndex());
    }

    @Override
    public Optional<Prediction> predictView(
            Chunk chunk,
            @Nullable ReadingStatistics previous,
            ReadingStatistics rows,
            @Nullable ReadingStatistics next) {
        long step = rows.minimumStep();
        Long previousKey = previous == null ? null : previous.last().key();
        long firstKey = previousKey == null ? rows.firstKey() : previousKey;
        double timeCount = (double) Readings.getDistance(firstKey, rows.last().key()) / step + 1;
        if (options.fill().kind() != GapFill.Kind.MASK
                || options.fill().getPeriod() > 1
                || timeCount > MAX_TIMES_PER_READING * rows.keyCount()) {
            return Optional.empty();
        }
        if (!hasInferredGrid) {
            hasInferredGrid = true;
            grid = inferGrid(KeyRuns.createProgression(rows.firstKey(), step, (int) rows.keyCount()));
        }
        if (grid == null || !isOnGrid(grid, step, firstKey, rows)) {
            return Optional.empty();
        }
        ChunkReference whole = ChunkReference.ofWholeChunk(chunk);
        GridSelection placement = new GridSelection(
                grid,
                previousKey,
                next == null ? null : next.firstKey(),
                options.grid().version());
        RowSelection.Builder selection = SeriesAssembler.createSelection(whole, selectedKeys, options)
                .setPlacement(GridMessages.toMessage(placement, options.fill()));
        if (previous != null) {
            selection.setPrevious(ChunkMessages.toMessage(previous.last()));
        }
        return Optional.of(new Prediction(whole.withSelection(selection.build()), (int) timeCount));
    }

    private static boolean isOnGrid(TimeGrid candidate, long step, long firstKey, ReadingStatistics rows) {
        return candidate.isEquallySpaced()
                && candidate.step() == step
                && Stream.of(firstKey, rows.last().key())
                        .allMatch(key -> Math.floorMod(key, step) == candidate.phase());
    }

    /** Returns null if the options reject {@code keys}, which the search itself then reports. */
    private @Nullable TimeGrid inferGrid(KeyRuns keys) {
        KeySample.Reader reader = windows ->
                Lists.transform(windows, window -> keys.readKeys((int) window.firstIndex(), window.length()));
        try {
            return new GridInference(
                            keys.describeReadings(0),
                            reader,
                            columns.withZone(options.grid().getZoneOrUtc()),
                            options.grid(),
                            options.onGap())
                    .inferGrid(null);
        } catch (ArimadbException e) {
            return null;
        }
    }
}
