package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkDerivation;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.plan.MergedSeries;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Cuts a {@link MergedSeries} into derived chunks. */
final class MergedPlanner {
    private MergedPlanner() {}

    /**
     * Throws the error of the first series that has one.
     *
     * @param ordinals in the order of their ids, with one of {@code extents} each
     */
    static DerivedLayout createLayout(
            TableSnapshot table,
            DerivedChunk template,
            SeriesMode mode,
            int[] ordinals,
            List<SeriesExtents.Extent> extents,
            int chunkRows) {
        IntFunction<Object> idGetter = index -> SeriesSelection.getId(table, ordinals[index]);
        for (int index = 0; index < ordinals.length; index++) {
            if (extents.get(index).error() instanceof AnalysisResponse error) {
                throw new ArimadbException(
                        ErrorCode.valueOf(error.getErrorCode()),
                        MergedSeries.formatMessage(idGetter.apply(index), error.getErrorMessage()));
            }
        }
        MergedSeries merged = new MergedSeries(Lists.transform(extents, SeriesExtents.Extent::span), idGetter, mode);
        if (merged.getRowCount() / chunkRows > ChunkPlanner.MAX_CHUNK_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the merged series has %d times with or without a reading, and a cluster with --chunk-rows %d fits at most %d; narrow time_from and time_to"
                            .formatted(
                                    merged.getRowCount(), chunkRows, (long) chunkRows * ChunkPlanner.MAX_CHUNK_COUNT));
        }
        MergedRows rows = merged.describeRows(SeriesMessages.toColumns(template.getColumns()));
        ChunkBoundaries defaultBoundaries = merged.findDefaultChunks();
        return new DerivedLayout(
                listIntervals(merged.getPieces(), merged.listLastPositions(chunkRows), template, ordinals, extents),
                _ -> defaultBoundaries,
                rows);
    }

    private static List<CountedInterval> listIntervals(
            List<MergedSeries.Piece> pieces,
            long[] lastPositions,
            DerivedChunk template,
            int[] ordinals,
            List<SeriesExtents.Extent> extents) {
        List<CountedInterval> intervals = new ArrayList<>();
        for (int chunkIndex = 0, firstIndex = 0; chunkIndex < lastPositions.length; chunkIndex++) {
            KeyRange range =
                    new KeyRange(chunkIndex == 0 ? 1 : lastPositions[chunkIndex - 1] + 1, lastPositions[chunkIndex]);
            while (firstIndex < pieces.size() && pieces.get(firstIndex).getLastPosition() < range.firstKey()) {
                firstIndex++;
            }
            DerivedChunk.Builder chunk = template.toBuilder();
            ChunkDerivation.Builder derivation = new ChunkDerivation.Builder();
            long positionCount = 0;
            long readingCount = 0;
            for (int index = firstIndex;
                    index < pieces.size() && pieces.get(index).firstPosition() <= range.lastKey();
                    index++) {
                MergedSeries.Piece piece = pieces.get(index);
                DerivedChunk.Piece.Builder message = DerivedChunk.Piece.newBuilder()
                        .setOrdinal(ordinals[piece.index()])
                        .setFirstPosition(piece.firstPosition())
                        .setRowCount(piece.span().readingCount());
                SeriesExtents.Extent extent = extents.get(piece.index());
                Optional.ofNullable(extent.options()).ifPresent(message::setRowOptions);
                derivation.addPiece(message);
                chunk.getCopiesBuilder().addMinVersions(extent.version()).addStoredRowCounts(extent.storedRowCount());
                if (index == firstIndex
                        || piece.firstPosition() - range.firstKey() <= range.lastKey() - piece.firstPosition()) {
                    chunk.getCopiesBuilder().setOwnerWorkerId(extent.ownerId());
                }
                readingCount += piece.span().readingCount();
                positionCount += piece.computeRowBound(range.firstKey(), range.lastKey());
            }
            if (positionCount > 0) {
                intervals.add(new CountedInterval(
                        range, Math.min(positionCount, readingCount), derivation.build(chunk.build())));
            }
        }
        return intervals;
    }
}
