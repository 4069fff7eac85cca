package io.arimadb.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.rpc.proto.StoredUndo;
import io.arimadb.storage.SeriesDictionary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The tables, pinned snapshots and restore points in the parts of a catalog snapshot. From cluster version 3, the series ids that they share
 * in the heap are stored once, and are shared again after loading.
 */
final class StoredTables {
    private StoredTables() {}

    static final class Encoder {
        private final CatalogState state;
        private final int maxPartSize;
        private final Consumer<StoredCatalog> sink;
        private final boolean sharesParts;
        private final Map<SeriesDictionary.Segment, Integer> indexesBySegment = new HashMap<>();

        /** See {@link TableCodec#encodeParts} for {@code maxPartSize}. */
        Encoder(CatalogState state, int maxPartSize, Consumer<StoredCatalog> sink) {
            this.state = state;
            this.maxPartSize = maxPartSize;
            this.sink = sink;
            sharesParts = state.getClusterVersion().isAtLeast(ClusterVersion.THIRD);
        }

        void encodeTables() {
            TableCodec codec = new TableCodec();
            state.getPinnedSnapshots().forEach((searchId, table) -> encodeTable(codec, table, searchId));
            state.getTables().forEach(table -> encodeTable(codec, table, 0));
            TableCodec pointCodec = sharesParts ? codec : new TableCodec();
            List<RestorePoint> points = state.undo.streamPoints().toList();
            // The newest point differs least from its table.
            (sharesParts ? points.reversed() : points).forEach(point -> encodePoint(pointCodec, point));
        }

        private void encodeTable(TableCodec codec, TableSnapshot table, long searchId) {
            encodeParts(
                    codec,
                    table,
                    part -> sink.accept(StoredCatalog.newBuilder()
                            .addTables(part.setSearchId(searchId))
                            .build()));
        }

        private void encodePoint(TableCodec codec, RestorePoint point) {
            encodeParts(codec, point.table(), part -> {
                StoredCatalog.Builder message = StoredCatalog.newBuilder();
                message.getUndoBuilder()
                        .addPointsBuilder()
                        .setTable(part)
                        .setContinuesTables(sharesParts)
                        .setOwnerId(point.owner().id())
                        .setOperation(point.operation().name())
                        .setSinceMicros(point.sinceMicros())
                        .setRenamedMicros(point.renamedMicros())
                        .setRemovedMicros(point.removedMicros())
                        .setRemovedRowCount(point.removedRowCount());
                sink.accept(message.build());
            });
        }

        private void encodeParts(TableCodec codec, TableSnapshot table, Consumer<StoredTable.Builder> partSink) {
            List<Integer> segmentIndexes = sharesParts
                    ? table.series().getSegments().stream()
                            .map(segment -> encodeSegment(table.series(), segment))
                            .toList()
                    : List.of();
            codec.encodeParts(
                    sharesParts ? table.withSeries(SeriesDictionary.EMPTY) : table,
                    maxPartSize,
                    part -> partSink.accept(part.addAllSeriesSegmentIndexes(segmentIndexes)));
        }

        private int encodeSegment(SeriesDictionary series, SeriesDictionary.Segment segment) {
            return indexesBySegment.computeIfAbsent(segment, _ -> {
                StoredCatalog.Builder message = StoredCatalog.newBuilder();
                message.addSeriesSegmentsBuilder()
                        .setFirstOrdinal(segment.getFirstOrdinal())
                        .setIds(CatalogMessages.toMessage(series, segment.getFirstOrdinal(), segment.getEndOrdinal()));
                sink.accept(message.build());
                return indexesBySegment.size();
            });
        }
    }

    /** Each delta replaces the table that its predecessor has added to {@code state}. */
    static final class Decoder {
        private final StateBuilder state;
        private final TableCodec tableCodec = new TableCodec();
        private final TableCodec pointCodec = new TableCodec();
        private final List<SeriesDictionary.Segment> segments = new ArrayList<>();

        Decoder(StateBuilder state) {
            this.state = state;
        }

        void decodePart(StoredCatalog part) {
            part.getSeriesSegmentsList()
                    .forEach(segment -> segments.add(SeriesDictionary.Segment.of(
                            segment.getFirstOrdinal(),
                            ImmutableList.copyOf(CatalogMessages.iterateIds(segment.getIds())))));
            for (StoredTable message : part.getTablesList()) {
                TableSnapshot table = decodeTable(tableCodec, message);
                if (message.getSearchId() == 0) {
                    state.putTable(table);
                } else {
                    state.searches = state.searches.pinSnapshot(message.getSearchId(), table);
                }
            }
            part.getUndo().getPointsList().forEach(point -> state.undo = state.undo.putPoint(decodePoint(point)));
        }

        private RestorePoint decodePoint(StoredUndo.Point point) {
            TableSnapshot table = decodeTable(point.getContinuesTables() ? tableCodec : pointCodec, point.getTable());
            return new RestorePoint(
                    table.copyRows(table.id(), table.name(), table.owner()),
                    new UserIdentity(table.owner(), point.getOwnerId()),
                    RestorePoint.Operation.valueOf(point.getOperation()),
                    point.getSinceMicros(),
                    point.getRenamedMicros(),
                    point.getRemovedMicros(),
                    point.getRemovedRowCount());
        }

        private TableSnapshot decodeTable(TableCodec codec, StoredTable message) {
            TableSnapshot table = codec.decodeTable(message);
            return message.getSeriesSegmentIndexesCount() == 0
                    ? table
                    : table.withSeries(SeriesDictionary.ofSegments(
                            Lists.transform(message.getSeriesSegmentIndexesList(), segments::get)));
        }
    }
}
