package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableCodec;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisRequest.TableDetail;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.SeriesDictionary;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshots that an analysis reads. A request has only those parts of them that its driver's catalog lacks. */
record AnalysisTables(TableSnapshot table, @Nullable TableSnapshot regressorTable) {
    /** A block, a tombstone or a change: as messages, as bytes in transit, and decoded, since the sender may also be the driver. */
    private static final long BYTES_PER_ENTRY = 768;

    /** Likewise for a byte of a dictionary. */
    private static final long BYTES_PER_DICTIONARY_BYTE = 5;

    /** A table's message as objects, and its decoded form. Numbers take a few bytes in a message. */
    private static final long BYTES_PER_RECEIVED_BYTE = 8;

    /** Returns the heap of the tables of a request that has arrived. */
    static long estimateReceivedBytes(AnalysisRequest request) {
        long seriesBytes = request.getTable().getAddedSeries().getSerializedSize();
        return BYTES_PER_RECEIVED_BYTE
                        * (request.getTable().getSerializedSize()
                                - seriesBytes
                                + request.getRegressorTable().getSerializedSize())
                + BYTES_PER_DICTIONARY_BYTE * seriesBytes;
    }

    /** Returns the tables of {@code request}, or nothing if {@code state} lacks what that omits. */
    static Optional<AnalysisTables> resolveTables(AnalysisRequest request, CatalogState state) {
        TableDetail detail = request.getTableDetail();
        return resolveTable(request.getTable(), detail, state)
                .filter(table -> table.series().size() >= request.getSeriesCount())
                .flatMap(table -> request.hasRegressorTable()
                        ? resolveTable(request.getRegressorTable(), detail, state)
                                .map(regressors -> new AnalysisTables(table, regressors))
                        : Optional.of(new AnalysisTables(table, null)));
    }

    /** Returns what to send in turn, while the driver needs more. */
    List<TableDetail> listDetails(CatalogState state) {
        if (!state.getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            return List.of(TableDetail.WHOLE);
        }
        return streamTables()
                        .allMatch(snapshot -> findVersion(state, snapshot.name(), snapshot.id(), snapshot.version())
                                .isPresent())
                ? List.of(TableDetail.VERSION, TableDetail.MANIFEST, TableDetail.WHOLE)
                : List.of(TableDetail.MANIFEST, TableDetail.WHOLE);
    }

    /** Returns the heap that the tables take on their way to the driver, and in it. */
    long estimateBytes(TableDetail detail) {
        return detail == TableDetail.VERSION
                ? 0
                : streamTables()
                        .mapToLong(snapshot -> BYTES_PER_ENTRY
                                        * (snapshot.blocksById().size()
                                                + snapshot.tombstones().size()
                                                + snapshot.changeLog().entries().size())
                                + (detail == TableDetail.WHOLE
                                        ? BYTES_PER_DICTIONARY_BYTE
                                                * snapshot.series().getHeapBytes()
                                        : 0))
                        .sum();
    }

    /** Returns {@code request} with the tables. */
    AnalysisRequest encodeRequest(AnalysisRequest request, TableDetail detail) {
        AnalysisRequest.Builder message =
                request.toBuilder().setTableDetail(detail).setTable(encodeTable(table, detail));
        if (detail != TableDetail.WHOLE) {
            message.setSeriesCount(table.series().size());
        }
        return (regressorTable == null ? message : message.setRegressorTable(encodeTable(regressorTable, detail)))
                .build();
    }

    Stream<TableSnapshot> streamTables() {
        return Stream.concat(Stream.of(table), Stream.ofNullable(regressorTable));
    }

    private static StoredTable.Builder encodeTable(TableSnapshot snapshot, TableDetail detail) {
        return detail == TableDetail.VERSION
                ? StoredTable.newBuilder()
                        .setId(snapshot.id())
                        .setName(snapshot.name())
                        .setVersion(snapshot.version())
                : new TableCodec()
                        .encodeTable(
                                detail == TableDetail.WHOLE ? snapshot : snapshot.withSeries(SeriesDictionary.EMPTY));
    }

    /** Prefers the current blocks if they hold the same rows as those of {@code message}. */
    private static Optional<TableSnapshot> resolveTable(StoredTable message, TableDetail detail, CatalogState state) {
        return findVersion(state, message.getName(), message.getId(), message.getVersion())
                .or(() -> switch (detail) {
                    case WHOLE -> Optional.of(new TableCodec().decodeTable(message));
                    // A table only appends to its dictionary.
                    case MANIFEST ->
                        state.getTables().stream()
                                .filter(current -> current.id() == message.getId())
                                .findAny()
                                .map(current ->
                                        new TableCodec().decodeTable(message).withSeries(current.series()));
                    case VERSION, UNRECOGNIZED -> Optional.empty();
                });
    }

    private static Optional<TableSnapshot> findVersion(CatalogState state, String name, long id, long version) {
        return state.findTable(name).filter(current -> current.id() == id && current.version() == version);
    }
}
