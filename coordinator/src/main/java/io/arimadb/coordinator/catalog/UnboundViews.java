package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.StoredView;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The views that release 0.6.0 has created, which have only their text. From cluster version 3, such a view is bound to the columns of a
 * relation just before these change.
 */
public final class UnboundViews {
    private UnboundViews() {}

    /** Binds the views that may read {@code relationName} to its present {@code columnNames}. */
    static void bindColumns(CatalogState previous, StateBuilder next, String relationName, List<String> columnNames) {
        if (!previous.getClusterVersion().isAtLeast(ClusterVersion.THIRD)) {
            return;
        }
        for (StoredView view : next.views.values()) {
            if (mayReadUnbound(view, relationName)) {
                next.putView(view.toBuilder()
                        .addRelations(StoredView.Relation.newBuilder()
                                .setName(relationName)
                                .addAllColumnNames(columnNames))
                        .build());
            }
        }
    }

    /** Throws if adding {@code addedNames} to {@code relationName} could change a view that the cluster's version cannot bind. */
    public static void checkAddedColumns(CatalogState state, String relationName, Collection<String> addedNames) {
        for (StoredView view : state.getViews()) {
            if (mayReadUnbound(view, relationName) && addedNames.stream().anyMatch(name -> maySeeColumn(view, name))) {
                state.getClusterVersion()
                        .checkAtLeast(
                                ClusterVersion.THIRD,
                                "unless CREATE OR REPLACE VIEW renews view \"%s\" of release 0.6.0, adding a column to \"%s\""
                                        .formatted(view.getName(), relationName));
            }
        }
    }

    private static boolean mayReadUnbound(StoredView view, String relationName) {
        return view.getTimeZone().isEmpty()
                && view.getRelationsList().stream()
                        .noneMatch(relation -> relation.getName().equals(relationName))
                && containsWord(view, relationName);
    }

    /** A query sees a column by its name, or by {@code *}, TABLE or NATURAL. */
    private static boolean maySeeColumn(StoredView view, String columnName) {
        return view.getQuery().replace("(*)", "").contains("*")
                || Stream.of(columnName, "table", "natural").anyMatch(word -> containsWord(view, word));
    }

    /** The catalog has no SQL parser, so the word may also be in a literal or a comment. */
    private static boolean containsWord(StoredView view, String word) {
        return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(word.replace("\"", "\"\"")) + "(?!\\w)")
                .matcher(view.getQuery())
                .find();
    }
}
