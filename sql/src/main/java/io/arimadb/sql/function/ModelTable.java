package io.arimadb.sql.function;

import static com.google.common.base.Preconditions.checkArgument;
import static io.arimadb.rpc.search.SeriesFits.STATE_COLUMN;
import static io.arimadb.rpc.search.SeriesFits.STATE_PREFIX;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.SeriesAnalyses;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredSeriesModel;
import io.arimadb.rpc.search.SeriesFits;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table with a model for each series, as a statement reads it. Its first column is the series' id. The column {@value SeriesFits#STATE_COLUMN} of
 * one row of each series has all that its forecasts need, so any copy or part of such a table is one too.
 */
record ModelTable(ReadView view, TableDescription table) implements SeriesModels {
    static ModelTable open(ReadView view, String tableName) {
        TableDescription table = view.getTable(tableName);
        List<Column> columns = table.schema().columns();
        ColumnType idType = columns.getFirst().type();
        if (!(idType.isInteger() || idType == ColumnType.TEXT) || !hasStateColumn(table.schema())) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "model_table \"%s\" is not an output of arima_fit_each: it needs the series' id as its first column, and the column %s"
                            .formatted(tableName, STATE_COLUMN));
        }
        return new ModelTable(view, table);
    }

    static boolean hasStateColumn(TableSchema schema) {
        return schema.columns().stream()
                .anyMatch(column -> column.name().equals(STATE_COLUMN) && column.type() == ColumnType.TEXT);
    }

    @Override
    public PgType getIdType() {
        return ColumnTypes.toPgType(table.schema().columns().getFirst().type());
    }

    @Override
    public long estimateSeriesCount() {
        return table.storedRowCount();
    }

    /**
     * Returns the models in the order of the table's key, unless it has more blocks than a scan prefetches. Those that {@code arima_fit_each} has just
     * written would then be read from a few workers at a time, and so would their series.
     */
    @Override
    public Stream<SeriesAnalyses.Model> scanModels() {
        return scanModels(
                table.blockCount() > ScanRequest.MAX_PREFETCHED_BLOCK_COUNT
                        ? ScanRequest.RowOrder.SHUFFLED
                        : ScanRequest.RowOrder.ASCENDING,
                findNamedIdIndex());
    }

    /** Returns the first column with the name that {@code arima_fit_each} or the source table gives the ids, or else 0. */
    private int findNamedIdIndex() {
        String sourceIdName = findSourceName()
                .flatMap(view::findUnconfirmedTable)
                .map(TableSnapshot::schema)
                .filter(TableSchema::hasSeriesColumn)
                .map(schema -> schema.getSeriesColumn().name())
                .orElse(SeriesIds.COLUMN_NAME);
        return Math.max(
                0,
                Iterables.indexOf(
                        table.schema().columns(),
                        column -> column.name().equals(SeriesIds.COLUMN_NAME)
                                || column.name().equals(sourceIdName)));
    }

    @Override
    public Optional<StoredSeriesModel> findFirstModel() {
        try (Stream<SeriesAnalyses.Model> models = scanModels(ScanRequest.RowOrder.ASCENDING, 0)) {
            return models.findFirst().map(SeriesAnalyses.Model::stored);
        }
    }

    private Stream<SeriesAnalyses.Model> scanModels(ScanRequest.RowOrder order, int namedIdIndex) {
        var cursor = view.scanRows(new ScanRequest(
                table.name(),
                List.of(0, table.schema().getColumnIndex(STATE_COLUMN), namedIdIndex),
                KeyRange.ALL,
                order,
                ScanRequest.NO_LIMIT));
        Map<Long, Optional<String>> namesByIdentity = new ConcurrentHashMap<>();
        return Stream.generate(() -> Optional.ofNullable(cursor.readBatch()))
                .takeWhile(Optional::isPresent)
                .map(Optional::get)
                .flatMap(rows -> IntStream.range(0, rows.getRowCount())
                        .filter(index -> !rows.isNull(0, index) && !rows.isNull(1, index))
                        .mapToObj(index -> decodeModel(
                                checkSeriesId(
                                        requireNonNull(rows.getValue(0, index)), rows.getValue(2, index), namedIdIndex),
                                rows.getText(1, index))))
                .map(model -> followRename(model, namesByIdentity))
                .onClose(cursor::close);
    }

    /** Returns {@code seriesId}, unless the column {@code namedIdIndex} has another, as in a copy that starts with its row numbers. */
    private Object checkSeriesId(Object seriesId, @Nullable Object namedId, int namedIdIndex) {
        boolean isEqual = seriesId instanceof Long id && namedId instanceof Number number
                ? (number instanceof Long ? id.equals(number) : id.doubleValue() == number.doubleValue())
                : namedId == null || seriesId.toString().equals(namedId.toString());
        if (!isEqual) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "model_table \"%s\" needs the series' id as its first column, but \"%s\" is %s where %s is %s; omit one of the two columns"
                            .formatted(
                                    table.name(),
                                    table.schema().columns().getFirst().name(),
                                    seriesId,
                                    table.schema().columns().get(namedIdIndex).name(),
                                    namedId));
        }
        return seriesId;
    }

    /** If no table has the name of the model's source table, gives the model that table's present name. */
    private SeriesAnalyses.Model followRename(SeriesAnalyses.Model model, Map<Long, Optional<String>> namesByIdentity) {
        SearchDefinition definition = model.stored().getDefinition();
        if (view.findUnconfirmedTable(definition.getTableName()).isPresent()) {
            return model;
        }
        return namesByIdentity
                .computeIfAbsent(
                        definition.getTableIdentity(),
                        identity -> view.listUnconfirmedTables().stream()
                                .filter(source ->
                                        identity != 0 && source.identity().value() == identity)
                                .map(TableSnapshot::name)
                                .findFirst())
                .map(name -> new SeriesAnalyses.Model(
                        model.seriesId(),
                        model.stored().toBuilder()
                                .setDefinition(definition.toBuilder().setTableName(name))
                                .build()))
                .orElse(model);
    }

    private SeriesAnalyses.Model decodeModel(Object seriesId, String state) {
        try {
            checkArgument(state.startsWith(STATE_PREFIX));
            byte[] bytes = Base64.getDecoder().decode(state.substring(STATE_PREFIX.length()));
            int length = bytes.length - Integer.BYTES;
            checkArgument(length > 0
                    && Arrays.equals(
                            Hashing.crc32c().hashBytes(bytes, 0, length).asBytes(),
                            Arrays.copyOfRange(bytes, length, bytes.length)));
            return new SeriesAnalyses.Model(seriesId, StoredSeriesModel.parser().parseFrom(bytes, 0, length));
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s of series %s in model_table \"%s\" is not a value that arima_fit_each has written"
                            .formatted(STATE_COLUMN, seriesId, table.name()),
                    e);
        }
    }
}
