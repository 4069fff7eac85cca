package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.model.readings.Gaps;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.RowOptions;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** Applies a fit's row options across chunks: the distributed counterpart of {@code Readings.toSeries}. */
final class SeriesAssembler {
    private static final int MAX_INTERPOLATED_ROWS_PER_CHUNK = 1 << 22;

    private final ChunkDispatcher dispatcher;
    private final SeriesContext context;
    private final RowOptions options;
    private final KeyRange selectedKeys;
    private final LongFunction<String> keyFormatter;

    record AssembledSeries(ChunkSequence sequence, ReadingStatistics statistics, Gaps gaps) {}

    SeriesAssembler(ChunkDispatcher dispatcher, SeriesContext context, RowOptions options) {
        this.dispatcher = dispatcher;
        this.context = context;
        this.options = options;
        this.selectedKeys = new KeyRange(options.firstKey(), options.lastKey());
        this.keyFormatter = context.getSnapshot().schema().getTimeColumn().type()::formatKey;
    }

    /** Builds the chunks that do not exist yet. Throws {@code INVALID_SERIES} if the options reject the rows. */
    AssembledSeries assembleSeries(List<Chunk> chunks) {
        List<Part> parts = new ArrayList<>(Lists.transform(chunks, Part::new));
        describeParts(parts, 0);
        List<Part> altered = parts.stream().filter(this::needsSelection).toList();
        altered.forEach(part -> part.reference =
                part.reference.withSelection(createSelection(part).build()));
        describeParts(altered, 0);
        parts.removeIf(part -> part.statistics.keyCount() == 0);

        ReadingStatistics statistics =
                parts.stream().map(part -> part.statistics).reduce(ReadingStatistics.EMPTY, ReadingStatistics::append);
        statistics.check(options.onDuplicate(), keyFormatter);
        Gaps gaps = findGaps(parts, statistics.getKeyStep());
        gaps.check(options.onGap(), statistics, keyFormatter);
        if (options.onGap() == OnGap.INTERPOLATE) {
            interpolateGaps(parts, statistics.getKeyStep());
        }
        ChunkSequence sequence = new ChunkSequence(
                Lists.transform(parts, part -> part.reference), Lists.transform(parts, part -> part.rowCount));
        return new AssembledSeries(sequence, statistics, gaps);
    }

    private boolean needsSelection(Part part) {
        ReadingStatistics statistics = part.statistics;
        return statistics.keyCount() > 0
                && (!selectedKeys.encloses(new KeyRange(
                                statistics.firstKey(), statistics.last().key()))
                        || (statistics.duplicates().count() > 0 && options.onDuplicate() != OnDuplicate.ERROR));
    }

    /** Clips the range to the chunk, so that fits with different ranges share the views of inner chunks. */
    private RowSelection.Builder createSelection(Part part) {
        KeyRange interval =
                BlockMessages.fromMessage(part.reference.view().getId().getInterval());
        return RowSelection.newBuilder()
                .setRange(
                        BlockMessages.toMessage(selectedKeys.intersect(interval).orElseThrow()))
                .setOnDuplicate(options.onDuplicate().name());
    }

    /** Gives each part its gaps, including the one before its first reading, and returns those of the series. */
    private Gaps findGaps(List<Part> parts, long keyStep) {
        describeParts(
                parts.stream()
                        .filter(part -> Gaps.countMissing(part.statistics.maximumStep(), keyStep) > 0)
                        .toList(),
                keyStep);
        for (int i = 1; i < parts.size(); i++) {
            Part part = parts.get(i);
            long previousKey = parts.get(i - 1).statistics.last().key();
            part.gaps = Gaps.findBetween(previousKey, part.statistics.firstKey(), keyStep)
                    .append(part.gaps);
        }
        return parts.stream().map(part -> part.gaps).reduce(Gaps.NONE, Gaps::append);
    }

    private void interpolateGaps(List<Part> parts, long keyStep) {
        Reading previous = null;
        for (Part part : parts) {
            long missingCount = part.gaps.missingCount();
            if (missingCount > MAX_INTERPOLATED_ROWS_PER_CHUNK) {
                throw new ArimadbException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "%s readings are missing after time %s; at most %s are interpolated in one chunk"
                                .formatted(
                                        missingCount,
                                        keyFormatter.apply(
                                                part.gaps.occurrences().firstKey()),
                                        MAX_INTERPOLATED_ROWS_PER_CHUNK));
            }
            if (missingCount > 0) {
                RowSelection.Builder selection = createSelection(part).setInterpolationStep(keyStep);
                if (previous != null) {
                    selection.setPrevious(ChunkMessages.toMessage(previous));
                }
                part.reference = part.reference.withSelection(selection.build());
                part.rowCount += (int) missingCount;
            }
            previous = part.statistics.last();
        }
    }

    private void describeParts(List<Part> parts, long keyStep) {
        List<ChunkItemResult> results = dispatcher.readItems(
                context,
                Lists.transform(parts, part -> part.reference.chunk()),
                parts.stream()
                        .map(part -> part.reference
                                .createItem()
                                .setDescribeKeyStep(keyStep)
                                .build())
                        .toList());
        for (int i = 0; i < parts.size(); i++) {
            Part part = parts.get(i);
            part.statistics = ChunkMessages.toStatistics(results.get(i).getDescription());
            part.gaps = ChunkMessages.toGaps(results.get(i).getDescription());
            part.rowCount = Math.toIntExact(part.statistics.keyCount());
        }
    }

    private static final class Part {
        ChunkReference reference;
        ReadingStatistics statistics = ReadingStatistics.EMPTY;
        Gaps gaps = Gaps.NONE;
        int rowCount;

        Part(Chunk chunk) {
            reference = ChunkReference.ofWholeChunk(chunk);
        }
    }
}
