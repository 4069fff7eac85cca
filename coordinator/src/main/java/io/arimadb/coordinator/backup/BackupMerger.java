package io.arimadb.coordinator.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.table.KeyEncoder;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.StoredTable;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a backup and its bases into one full backup, in a single pass over each. They list their tables in order of id. */
public final class BackupMerger {
    private final List<Source> sources = new ArrayList<>();
    private final BackupWriter writer;
    private final BackupRecord.Trailer.Builder trailer = BackupRecord.Trailer.newBuilder();

    /** A backup, and its first record that is not consumed yet. */
    private static final class Source {
        final BackupReader reader;
        BackupRecord record;

        Source(BackupReader reader) throws IOException {
            this.reader = reader;
            record = reader.readRecord();
        }

        BackupRecord takeRecord() throws IOException {
            BackupRecord taken = record;
            record = reader.readRecord();
            return taken;
        }

        void skipToTable() throws IOException {
            while (!record.hasTable() && !record.hasTrailer()) {
                var _ = takeRecord();
            }
        }

        /** Skips past the definition and the series of the table. */
        void skipToRows(long tableId) throws IOException {
            do {
                skipToTable();
                reader.checkIntact(record.hasTable(), "a table of its increment is missing");
            } while (takeRecord().getTable().getId() != tableId);
            while (record.hasSeries()) {
                var _ = takeRecord();
            }
        }
    }

    /** {@code readers} has the latest backup first, and then the base of each, down to a full backup. */
    public BackupMerger(List<BackupReader> readers, OutputStream output) throws IOException {
        for (BackupReader reader : readers) {
            sources.add(new Source(reader));
        }
        writer = new BackupWriter(output, readers.getFirst().getFormatVersion());
    }

    /**
     * Writes the merged backup, and returns its trailer.
     *
     * @param hasOnlyTables whether to omit the users and searches
     * @param nameChooser returns a table's name in the result, or nothing to omit the table
     */
    public BackupRecord.Trailer writeBackup(boolean hasOnlyTables, Function<StoredTable, Optional<String>> nameChooser)
            throws IOException {
        Source latest = sources.getFirst();
        BackupRecord.Header.Builder header =
                latest.reader.getHeader().toBuilder().clearBaseBackupId().setHasOnlyTables(hasOnlyTables);
        writer.writeRecord(BackupRecord.newBuilder().setHeader(hasOnlyTables ? header.clearCatalog() : header));
        while (latest.record.hasSearch() && !hasOnlyTables) {
            writer.writeRecord(latest.takeRecord().toBuilder());
            trailer.setSearchCount(trailer.getSearchCount() + 1);
        }
        for (latest.skipToTable(); latest.record.hasTable(); latest.skipToTable()) {
            StoredTable table = latest.takeRecord().getTable();
            Optional<String> name = nameChooser.apply(table);
            if (name.isPresent()) {
                writer.writeRecord(
                        BackupRecord.newBuilder().setTable(table.toBuilder().setName(name.get())));
                trailer.setTableCount(trailer.getTableCount() + 1);
                copyContent(table);
            }
        }
        writer.writeRecord(BackupRecord.newBuilder().setTrailer(trailer));
        return trailer.build();
    }

    private void copyContent(StoredTable table) throws IOException {
        Source latest = sources.getFirst();
        SeriesDictionary series = SeriesDictionary.EMPTY;
        while (latest.record.hasSeries()) {
            series = CatalogMessages.addSeries(series, latest.record.getSeries());
            writer.writeRecord(latest.takeRecord().toBuilder());
        }
        // The latest dictionary keeps the ordinals of all earlier ones.
        KeyEncoder encoder =
                new KeyEncoder(CatalogRestore.createEmptyTable(table).withSeries(series), _ -> {
                    throw new CorruptDataException("a base backup has a series that its increment lacks");
                });
        List<ReplacedRows> laterRows = new ArrayList<>();
        for (Source source : sources) {
            if (source != latest) {
                source.skipToRows(table.getId());
            }
            ReplacedRows ownRows = source.record.hasReplacedKeys()
                    ? ReplacedRows.fromMessage(source.takeRecord().getReplacedKeys())
                    : ReplacedRows.ALL;
            KeyRangeSet laterKeys = new KeyRangeSet(laterRows.stream()
                    .flatMap(rows -> rows.keys().ranges().stream())
                    .toList());
            KeyCodec codec = encoder.table().schema().getKeyCodec();
            LongPredicate isReplaced =
                    key -> laterKeys.contains(key) && laterRows.stream().anyMatch(rows -> rows.containsKey(key, codec));
            while (source.record.hasRows()) {
                copyRows(source.takeRecord(), encoder, laterKeys.isEmpty() ? null : isReplaced);
            }
            laterRows.add(ownRows);
            if (ownRows.equals(ReplacedRows.ALL)) {
                return;
            }
        }
        latest.reader.checkIntact(false, "it is an increment without its base");
    }

    private void copyRows(BackupRecord record, KeyEncoder encoder, @Nullable LongPredicate isReplaced)
            throws IOException {
        byte[] encoded = record.getRows().toByteArray();
        int rowCount = RowBatchCodec.readRowCount(encoded);
        if (isReplaced != null) {
            RowBatch rows = RowBatchCodec.decode(encoded);
            long[] keys = encoder.encodeKeys(
                    rows.selectColumns(encoder.table().schema().getKeyColumnIndexes()));
            int[] rowIndexes = IntStream.range(0, rowCount)
                    .filter(index -> !isReplaced.test(keys[index]))
                    .toArray();
            encoded = rowIndexes.length < rowCount ? RowBatchCodec.encode(rows.selectRows(rowIndexes)) : encoded;
            rowCount = rowIndexes.length;
        }
        if (rowCount > 0) {
            writer.writeRecord(BackupRecord.newBuilder().setRows(UnsafeByteOperations.unsafeWrap(encoded)));
            trailer.setRowCount(trailer.getRowCount() + rowCount);
        }
    }
}
