package io.arimadb.sql.query.plan;

import io.arimadb.sql.query.syntax.Node;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The columns that the USING and NATURAL joins of one FROM clause merge. A merged column has the common type of its
 * inputs, so a condition on it applies to a table's own column only if all inputs have one type.
 */
final class MergedColumns {
    private final List<String> usingNames = new ArrayList<>();
    private final List<Node> items = new ArrayList<>();
    private final List<Optional<TableSchema>> schemas;
    private boolean hasNaturalJoin;

    /** {@code schemaFinder} returns the schema of an unresolved FROM item if that is a table. */
    MergedColumns(Node from, Function<Node, Optional<TableSchema>> schemaFinder) {
        addItem(from);
        schemas = hasNaturalJoin || !usingNames.isEmpty()
                ? items.stream().map(schemaFinder).toList()
                : List.of();
    }

    /** Returns whether the unqualified {@code columnName} can have another type than an input column of that name. */
    boolean canChangeType(String columnName) {
        return (hasNaturalJoin || usingNames.contains(columnName))
                && (schemas.contains(Optional.<TableSchema>empty())
                        || schemas.stream()
                                        .flatMap(schema -> schema.orElseThrow().columns().stream())
                                        .filter(column -> column.name().equals(columnName))
                                        .map(column -> column.type())
                                        .distinct()
                                        .count()
                                > 1);
    }

    private void addItem(Node item) {
        if (item.hasType("JOIN")) {
            hasNaturalJoin |= item.getText("ref_type").equals("NATURAL");
            usingNames.addAll(item.getTexts("using_columns"));
            addItem(item.getNode("left"));
            addItem(item.getNode("right"));
        } else {
            items.add(item);
        }
    }
}
