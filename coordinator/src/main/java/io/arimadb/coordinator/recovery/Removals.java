package io.arimadb.coordinator.recovery;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds what a log entry deletes or overwrites. A recovery that applies such an entry although it never committed loses acknowledged data. */
final class Removals {
    private Removals() {}

    /** Returns a noun phrase for each thing that {@code previous} has and {@code next} lacks. */
    static List<String> describeAll(CatalogState previous, CatalogState next) {
        return Stream.of(
                        previous.getTables().stream()
                                .filter(table -> losesRows(table, next))
                                .map(table -> "rows of \"%s\"".formatted(table.name())),
                        previous.getTables().stream()
                                .filter(table -> losesPrivileges(table, next))
                                .map(table -> "privileges on \"%s\"".formatted(table.name())),
                        streamMissing(previous, next, Removals::listRestorePoints)
                                .map(point -> "a restore point of \"%s\"".formatted(point.tableName())),
                        previous.getSearches().stream()
                                .filter(search -> next.findSearch(search.id()).isEmpty())
                                .map(search -> "search " + search.id()),
                        streamMissing(previous, next, CatalogState::getUsers)
                                .map(user -> "the definition of user \"%s\""
                                        .formatted(user.identity().name())),
                        streamMissing(previous, next, CatalogState::getViews)
                                .map(view -> "the definition of view \"%s\"".formatted(view.getName())),
                        streamMissing(
                                        previous,
                                        next,
                                        state -> state.getModelNames()
                                                .entriesByName()
                                                .entrySet())
                                .map(entry -> "the model name \"%s\"".formatted(entry.getKey())))
                .flatMap(Function.identity())
                .distinct()
                .toList();
    }

    private record RestorePointKey(String tableName, long tableId, long version) {}

    private static List<RestorePointKey> listRestorePoints(CatalogState state) {
        return state.getUndo()
                .streamPoints()
                .map(point -> new RestorePointKey(
                        point.table().name(), point.table().id(), point.table().version()))
                .toList();
    }

    private static <T> Stream<T> streamMissing(
            CatalogState previous, CatalogState next, Function<CatalogState, Collection<T>> getItems) {
        Set<T> remaining = new HashSet<>(getItems.apply(next));
        return getItems.apply(previous).stream().filter(item -> !remaining.contains(item));
    }

    /** A rename counts, since the name then has no rows or those of another table. */
    private static boolean losesRows(TableSnapshot table, CatalogState next) {
        return next.findTable(table.name())
                .filter(later -> later.id() == table.id())
                .map(later -> !later.blocksById()
                                .keySet()
                                .containsAll(table.blocksById().keySet())
                        || !later.tombstones()
                                .asList()
                                .equals(table.tombstones().asList()))
                .orElse(true);
    }

    private static boolean losesPrivileges(TableSnapshot table, CatalogState next) {
        return next.findTable(table.name(), table.id())
                .filter(later ->
                        !later.owner().equals(table.owner()) || !later.grants().containsAll(table.grants()))
                .isPresent();
    }
}
