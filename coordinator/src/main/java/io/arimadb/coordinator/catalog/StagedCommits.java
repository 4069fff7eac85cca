package io.arimadb.coordinator.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.StagedRestore;

/** Logs a commit that exceeds one record in fragments, which its open transaction holds until a last record applies them. */
public final class StagedCommits {
    private StagedCommits() {}

    /** Executes a commit that may be large because it has the dictionary of a new table, or deletes rows of very many series. It cannot be sent again. */
    public static void executeCommit(Catalog catalog, CatalogCommand.CommitTransaction commit) {
        stageCommit(catalog, StagedRestore.newBuilder().setCommit(commit).build());
        catalog.execute(CatalogCommand.newBuilder()
                .setCommitStaged(commit.getTransactionId())
                .build());
    }

    static void stageCommit(Catalog catalog, StagedRestore staged) {
        ByteString content = staged.toByteString();
        for (int offset = 0; offset < content.size(); offset += CatalogRestore.FRAGMENT_BYTES) {
            catalog.execute(CatalogCommand.newBuilder()
                    .setStageRestore(CatalogCommand.StageRestore.newBuilder()
                            .setTransactionId(staged.getCommit().getTransactionId())
                            .setAddedHeapBytes(offset == 0 ? CatalogSize.estimateCommitBytes(staged.getCommit()) : 0)
                            .setFragment(content.substring(
                                    offset, Math.min(content.size(), offset + CatalogRestore.FRAGMENT_BYTES))))
                    .build());
        }
    }

    static StagedRestore parseCommit(OpenTransaction transaction) {
        try {
            return StagedRestore.parseFrom(transaction.stagedRestore());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(
                    "transaction %d has staged an incomplete commit".formatted(transaction.id()), e);
        }
    }
}
