package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.SeriesDictionary;
import java.util.List;
import java.util.Optional;

/**
 * Gives ordinals to the new series of one table that a transaction writes. A committed table gets them from a catalog record
 * of their own, so that concurrent writers agree. The transaction that creates a table keeps them until its commit. Not
 * thread-safe.
 */
final class SeriesRegistrar {
    /** A quarter of a record's limit. */
    private static final int MAX_RECORD_BYTES = 1 << 20;

    /** Covers an id's length in a record, and bounds the ids that the catalog applies at once. */
    private static final int OVERHEAD_BYTES_PER_ID = 8;

    private final Catalog catalog;
    private final UserIdentity user;
    private TableSnapshot table;
    /** The series that the transaction's statements give to a table that it creates. */
    private int loggedSeriesCount;

    SeriesRegistrar(Catalog catalog, UserIdentity user, TableSnapshot table) {
        this.catalog = catalog;
        this.user = user;
        this.table = table;
        loggedSeriesCount = table.series().size();
    }

    /** Returns the dictionary of {@code table}, with the series that have been added since. */
    static SeriesDictionary findLatestSeries(Catalog catalog, TableSnapshot table) {
        return catalog.getLocalState()
                .findTable(table.name(), table.id())
                .filter(latest -> latest.series().size() > table.series().size())
                .orElse(table)
                .series();
    }

    /** Returns the table with every series that was added. */
    TableSnapshot getTable() {
        return table;
    }

    /** Returns a dictionary that has the distinct {@code encodedIds}. */
    SeriesDictionary addSeries(List<byte[]> encodedIds) {
        if (table.id() == TableSnapshot.UNCOMMITTED_ID) {
            table = table.withSeries(table.series().plus(encodedIds));
            return table.series();
        }
        List<byte[]> missingIds = findMissingIds(encodedIds);
        int maxIdBytes = missingIds.stream().mapToInt(id -> id.length).max().orElse(0);
        for (List<byte[]> ids : Lists.partition(missingIds, MAX_RECORD_BYTES / (maxIdBytes + OVERHEAD_BYTES_PER_ID))) {
            registerIds(ids);
        }
        if (!findMissingIds(encodedIds).isEmpty()) {
            throw TableStatements.createDropError(table.name());
        }
        return table.series();
    }

    /** Returns the statement that adds the series that no earlier one has, if the transaction creates the table. */
    Optional<TableStatement> takeStatement() {
        int startOrdinal = loggedSeriesCount;
        loggedSeriesCount = table.series().size();
        return table.id() != TableSnapshot.UNCOMMITTED_ID || startOrdinal == loggedSeriesCount
                ? Optional.empty()
                : Optional.of(TableStatements.addSeries(
                        table, CatalogMessages.toMessage(table.series(), startOrdinal, loggedSeriesCount)));
    }

    /** Leaves the series so far out of {@link #takeStatement}, because the caller logs them. */
    void markSeriesLogged() {
        loggedSeriesCount = table.series().size();
    }

    private List<byte[]> findMissingIds(List<byte[]> encodedIds) {
        table = table.withSeries(findLatestSeries(catalog, table));
        return encodedIds.stream()
                .filter(id -> table.series().findEncodedId(id) == SeriesDictionary.NOT_FOUND)
                .toList();
    }

    /** The record adds no row, so the statement's outcome is known even if the record's is not. */
    private void registerIds(List<byte[]> ids) {
        TableStatement.Builder statement =
                TableStatements.addSeries(table, CatalogMessages.toSeriesIds(ids.stream())).toBuilder();
        if (catalog.getLocalState().getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            statement.setActor(user.name()).setActorId(user.id());
        } else {
            // A replica of the previous release would ignore the actor, and accept a record that the others refuse.
            CatalogState state = catalog.read();
            state.checkPrivilege(user, state.getTable(table.name(), table.id()), Privilege.INSERT);
        }
        try {
            catalog.execute(CatalogCommand.newBuilder().setAddSeries(statement).build());
        } catch (ArimadbException e) {
            throw e.getCode() == ErrorCode.OUTCOME_UNKNOWN
                    ? new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "cannot add series to table \"%s\"; no row was written".formatted(table.name()),
                            e)
                    : e;
        }
    }
}
