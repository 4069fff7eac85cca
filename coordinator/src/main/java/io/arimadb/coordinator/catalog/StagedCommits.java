package io.arimadb.coordinator.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.StagedRestore;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.SeriesDictionary;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;

/** Logs a commit that exceeds one record in fragments, which its open transaction holds until a last record applies them. */
public final class StagedCommits {
    /** Leaves room in a fragment for one more id and the table's name. */
    private static final int SERIES_PART_BYTES = CatalogRestore.FRAGMENT_BYTES - 4096;

    private StagedCommits() {}

    /** Executes a commit that may be large because it has the dictionary of a new table, or deletes rows of very many series. It cannot be sent again. */
    public static void executeCommit(Catalog catalog, CatalogCommand.CommitTransaction commit) {
        stageCommit(catalog, StagedRestore.newBuilder().setCommit(commit).build());
        catalog.execute(CatalogCommand.newBuilder()
                .setCommitStaged(commit.getTransactionId())
                .build());
    }

    /**
     * Stages the statements of {@code commit}, which a commit without statements then applies. The ids of {@code seriesByTable} follow the creation of their table.
     * They are encoded one fragment at a time, and removed from that map, so that the heap never has more than two copies.
     */
    public static void stageStatements(
            Catalog catalog, CatalogCommand.CommitTransaction commit, Map<String, SeriesDictionary> seriesByTable) {
        FragmentWriter writer = new FragmentWriter(
                catalog,
                commit.getTransactionId(),
                CatalogSize.estimateCommitBytes(commit)
                        + seriesByTable.values().stream()
                                .mapToLong(SeriesDictionary::getHeapBytes)
                                .sum());
        for (TableStatement statement : commit.getStatementsList()) {
            writer.writeStatement(statement);
            if (statement.hasCreate()
                    && seriesByTable.remove(statement.getTableName()) instanceof SeriesDictionary series) {
                writeSeries(writer, statement.getTableName(), series);
            }
        }
        writer.flush();
    }

    static void stageCommit(Catalog catalog, StagedRestore staged) {
        FragmentWriter writer = new FragmentWriter(
                catalog, staged.getCommit().getTransactionId(), CatalogSize.estimateCommitBytes(staged.getCommit()));
        writer.writePart(staged);
        writer.flush();
    }

    static StagedRestore parseCommit(OpenTransaction transaction) {
        ByteString content = transaction.stagedRestore();
        CodedInputStream fields = content.newCodedInput();
        StagedRestore.Builder staged = StagedRestore.newBuilder();
        try {
            while (!fields.isAtEnd()) {
                int start = fields.getTotalBytesRead();
                fields.skipField(fields.readTag());
                staged.mergeFrom(parsePart(content.substring(start, fields.getTotalBytesRead())));
            }
            return staged.build();
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "transaction %d has staged an incomplete commit".formatted(transaction.id()), e);
        }
    }

    /** Only series ids share the array of their fragment, since the state keeps none of their bytes. */
    private static StagedRestore parsePart(ByteString part) throws IOException {
        CodedInputStream input = part.newCodedInput();
        input.enableAliasing(true);
        StagedRestore aliased = StagedRestore.parseFrom(input);
        return aliased.getCommit().getStatementsCount() == 1
                        && aliased.getCommit().getStatements(0).hasAddSeries()
                ? aliased
                : StagedRestore.parseFrom(part);
    }

    private static void writeSeries(FragmentWriter writer, String tableName, SeriesDictionary series) {
        for (int start = 0, end = 0; start < series.size(); start = end) {
            for (int byteCount = 0; end < series.size() && byteCount < SERIES_PART_BYTES; end++) {
                byteCount += 1 + series.getEncodedId(end).length;
            }
            writer.writeStatement(TableStatement.newBuilder()
                    .setTableName(tableName)
                    .setTableId(TableSnapshot.UNCOMMITTED_ID)
                    .setAddSeries(CatalogMessages.toMessage(series, start, end))
                    .build());
        }
    }

    /** Logs partial messages, which a parser merges. It splits only those that exceed a fragment. */
    private static final class FragmentWriter {
        private final Catalog catalog;
        private final long transactionId;
        private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

        /** The first fragment has the size of the whole commit, for {@link CatalogSize}. */
        private long addedHeapBytes;

        FragmentWriter(Catalog catalog, long transactionId, long addedHeapBytes) {
            this.catalog = catalog;
            this.transactionId = transactionId;
            this.addedHeapBytes = addedHeapBytes;
        }

        void writeStatement(TableStatement statement) {
            writePart(StagedRestore.newBuilder()
                    .setCommit(CatalogCommand.CommitTransaction.newBuilder().addStatements(statement))
                    .build());
        }

        void writePart(StagedRestore part) {
            byte[] bytes = part.toByteArray();
            for (int offset = 0; offset < bytes.length; offset += CatalogRestore.FRAGMENT_BYTES) {
                int count = Math.min(bytes.length - offset, CatalogRestore.FRAGMENT_BYTES);
                if (buffer.size() + count > CatalogRestore.FRAGMENT_BYTES) {
                    flush();
                }
                buffer.write(bytes, offset, count);
            }
        }

        void flush() {
            catalog.execute(CatalogCommand.newBuilder()
                    .setStageRestore(CatalogCommand.StageRestore.newBuilder()
                            .setTransactionId(transactionId)
                            .setAddedHeapBytes(addedHeapBytes)
                            .setFragment(UnsafeByteOperations.unsafeWrap(buffer.toByteArray())))
                    .build());
            buffer.reset();
            addedHeapBytes = 0;
        }
    }
}
