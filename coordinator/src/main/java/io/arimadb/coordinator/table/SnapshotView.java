package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.SeriesDictionary;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.pcollections.TreePMap;

/** Reads the tables of one catalog state, each once {@link Catalog#confirmRead} has returned for it. */
final class SnapshotView implements ReadView {

    private final Catalog catalog;
    private final CatalogState state;
    private final BlockClient client;
    private final SnapshotPins.Reader pins;
    private final BiFunction<TableReader, ScanRequest, RowCursor> scanFactory;

    SnapshotView(
            Catalog catalog,
            CatalogState state,
            BlockClient client,
            SnapshotPins.Reader pins,
            BiFunction<TableReader, ScanRequest, RowCursor> scanFactory) {
        this.scanFactory = scanFactory;
        this.catalog = catalog;
        this.state = state;
        this.client = client;
        this.pins = pins;
    }

    @Override
    public CatalogState getCatalogState() {
        catalog.confirmRead(state, Function.identity());
        return state;
    }

    @Override
    public Optional<TableSnapshot> findUnconfirmedTable(String tableName) {
        return state.findTable(tableName);
    }

    @Override
    public Collection<TableSnapshot> listUnconfirmedTables() {
        return state.getTables();
    }

    @Override
    public long getLastTableId() {
        return state.getLastTableId();
    }

    @Override
    public List<TableDescription> listTables() {
        return getCatalogState().getTables().stream()
                .map(SnapshotView::describeTable)
                .toList();
    }

    @Override
    public Optional<TableDescription> findTable(String tableName) {
        confirmTable(tableName);
        return state.findTable(tableName).map(SnapshotView::describeTable);
    }

    @Override
    public TableDescription getTable(String tableName) {
        return describeTable(pinTable(tableName));
    }

    @Override
    public Optional<StoredView> findView(String name) {
        // The caller confirms a table when it reads it.
        if (state.findTable(name).isEmpty()) {
            catalog.confirmRead(state, current -> current.findView(name));
        }
        return state.findView(name);
    }

    @Override
    public SeriesDictionary getSeries(String tableName) {
        return SeriesRegistrar.findLatestSeries(catalog, pinTable(tableName));
    }

    @Override
    public void pinAllTables() {
        state.getTables().forEach(table -> pins.addTable(table.id()));
    }

    @Override
    public RowCursor scanRows(ScanRequest request) {
        return scanFactory.apply(openReader(request.tableName(), request.keys(), request.filters()), request);
    }

    @Override
    public List<Supplier<RowCursor>> splitScan(ScanRequest request, int maxPartCount) {
        TableReader reader = openReader(request.tableName(), request.keys(), request.filters());
        TableSnapshot table = reader.getTable();
        List<BlockEntry> blocks = reader.listBlocks();
        return Lists.partition(blocks, Math.max(1, Math.ceilDiv(blocks.size(), maxPartCount))).stream()
                .map(part ->
                        table.withManifest(TreePMap.from(Maps.uniqueIndex(part, BlockEntry::id)), table.tombstones()))
                .<Supplier<RowCursor>>map(part -> () -> scanFactory.apply(openReader(part, request.keys()), request))
                .toList();
    }

    @Override
    public Aggregates aggregateRows(
            String tableName, KeyRangeSet keys, List<ColumnFilter> filters, List<Integer> columnIndexes) {
        TableReader reader = openReader(tableName, keys, filters);
        return TableAggregator.aggregateRows(reader, reader.listBlocks(), filters, columnIndexes);
    }

    @Override
    public TableBlocks listBlocks(String tableName, KeyRangeSet keys, List<ColumnFilter> filters) {
        return new TableBlocks(openReader(tableName, keys.isEmpty() ? KeyRangeSet.ALL : keys, filters), keys.isEmpty());
    }

    @Override
    public void close() {
        pins.close();
    }

    TableReader openReader(String tableName, KeyRangeSet keys) {
        return openReader(tableName, keys, List.of());
    }

    TableReader openReader(String tableName, KeyRangeSet keys, List<ColumnFilter> filters) {
        return openReader(pinTable(tableName), keys, filters);
    }

    /** Reads any version of a table. The caller pins its blocks. */
    TableReader openReader(TableSnapshot table, KeyRangeSet keys) {
        return openReader(table, keys, List.of());
    }

    /** As {@link #openReader(TableSnapshot, KeyRangeSet)}, for a caller that applies {@code filters} to the rows. */
    TableReader openReader(TableSnapshot table, KeyRangeSet keys, List<ColumnFilter> filters) {
        return new TableReader(
                table,
                keys,
                filters,
                client,
                blockId -> catalog.getLocalState().getAllReplicas().getOrDefault(blockId, state.getReplicas(blockId)),
                catalog::readUnconfirmed);
    }

    private void confirmTable(String tableName) {
        catalog.confirmRead(state, current -> current.findTable(tableName));
    }

    private TableSnapshot pinTable(String tableName) {
        confirmTable(tableName);
        TableSnapshot table = state.getTable(tableName);
        pins.addTable(table.id());
        return table;
    }

    private static TableDescription describeTable(TableSnapshot table) {
        return new TableDescription(
                table.id(),
                table.name(),
                table.owner(),
                table.schema(),
                table.version(),
                table.blocksById().size(),
                table.getBlocks().stream().mapToLong(BlockEntry::rowCount).sum(),
                table.getBlocks().stream().mapToLong(BlockEntry::byteCount).sum());
    }
}
