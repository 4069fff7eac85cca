package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableName;
import io.arimadb.sql.query.syntax.Node;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Binds each name of a table or view once in a compilation, and records its meaning. */
final class NameResolver {
    private final StatementScope scope;
    private final Map<TableName, String> catalogNames = new HashMap<>();
    private final Map<String, Boolean> hiddenFlagsBySystemName = new HashMap<>();
    private final Map<String, StoredView> viewsByName = new HashMap<>();
    private final Set<String> searchedNames = new LinkedHashSet<>();
    private final Map<String, List<String>> columnNamesByRelation = new TreeMap<>();

    /**
     * What the names of a statement have meant.
     *
     * @param hiddenFlagsBySystemName whether a table has the name of each system view that the statement names
     * @param searchedNames the names in FROM that the search path must find
     * @param columnNamesByRelation see {@link io.arimadb.sql.query.PreparedQuery#getColumnNamesByRelation}
     */
    record Bindings(
            ImmutableMap<TableName, String> catalogNames,
            ImmutableMap<String, Boolean> hiddenFlagsBySystemName,
            ImmutableMap<String, StoredView> viewsByName,
            ImmutableList<String> searchedNames,
            ImmutableMap<String, List<String>> columnNamesByRelation) {
        boolean isCurrent(StatementScope scope) {
            return catalogNames.entrySet().stream()
                            .allMatch(entry -> entry.getKey()
                                    .resolveCatalogName(scope.getContext())
                                    .equals(entry.getValue()))
                    && hiddenFlagsBySystemName.entrySet().stream()
                            .allMatch(entry -> hasTableOfSystemName(entry.getKey(), scope) == entry.getValue())
                    && viewsByName.values().stream()
                            .allMatch(view ->
                                    scope.getTables().findView(view.getName()).equals(Optional.of(view)));
        }
    }

    NameResolver(StatementScope scope) {
        this.scope = scope;
    }

    Bindings getBindings() {
        return new Bindings(
                ImmutableMap.copyOf(catalogNames),
                ImmutableMap.copyOf(hiddenFlagsBySystemName),
                ImmutableMap.copyOf(viewsByName),
                ImmutableList.copyOf(searchedNames),
                ImmutableMap.copyOf(columnNamesByRelation));
    }

    /** Returns the catalog's name for the FROM item {@code table}, which is in the schema {@code public} or has none. */
    String resolveTable(Node table) {
        TableName name = new TableName(table.getText("table_name"), table.hasValue("schema_name"));
        if (ViewExpansion.isInView(table)) {
            name = name.qualifyForView();
        }
        if (!name.isQualified()) {
            searchedNames.add(name.name());
        }
        return resolveName(name);
    }

    /** Returns the catalog's name for {@code name}, which is an argument of {@code call}. */
    String resolveArgument(Node call, TableName name) {
        String catalogName = resolveName(name);
        if (!ViewExpansion.isInView(call)) {
            columnNamesByRelation.putIfAbsent(catalogName, List.of());
        }
        return catalogName;
    }

    /** Records that the FROM item {@code table} reads the relation {@code catalogName}, which has {@code columnNames}. */
    void recordColumns(Node table, String catalogName, List<String> columnNames) {
        if (!ViewExpansion.isInView(table)) {
            columnNamesByRelation.put(catalogName, List.copyOf(columnNames));
        }
    }

    Optional<StoredView> findStoredView(String catalogName) {
        Optional<StoredView> view = scope.getTables().findView(catalogName);
        view.ifPresent(found -> viewsByName.put(catalogName, found));
        return view;
    }

    /** Returns whether the system view {@code name} yields to a table that an earlier release, without that view, has created. */
    boolean isSystemViewHidden(String name) {
        return hiddenFlagsBySystemName.computeIfAbsent(name, _ -> hasTableOfSystemName(name, scope));
    }

    private String resolveName(TableName name) {
        return catalogNames.computeIfAbsent(name, _ -> name.resolveCatalogName(scope.getContext()));
    }

    /** No statement but RESTORE can create such a table, so the local state decides, and a system view needs no quorum. */
    private static boolean hasTableOfSystemName(String name, StatementScope scope) {
        return scope.getCoordinator()
                        .getCatalog()
                        .getLocalState()
                        .findTable(name)
                        .isPresent()
                && scope.getTransaction().hasTable(name);
    }
}
