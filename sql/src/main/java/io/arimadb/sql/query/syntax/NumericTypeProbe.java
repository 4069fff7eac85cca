package io.arimadb.sql.query.syntax;

import io.arimadb.sql.type.PgType;
import java.util.List;
import java.util.Optional;

/**
 * Finds the result columns that PostgreSQL types as numeric and DuckDB computes as doubles. The probe is a variant of
 * the query that is only described: each such operation is replaced by one whose DuckDB type is DECIMAL exactly when
 * PostgreSQL's is numeric.
 */
public final class NumericTypeProbe {
    private NumericTypeProbe() {}

    /** Returns the probe, or empty if {@code query} has no such operation. */
    public static Optional<Node> createProbe(Node query) {
        Node probe = query.copyTree();
        List<Node> operations = probe.findAll(node -> findReplacement(node).isPresent());
        operations.forEach(node -> findReplacement(node).ifPresent(node::replaceWith));
        return operations.isEmpty() ? Optional.empty() : Optional.of(probe);
    }

    private static Optional<Node> findReplacement(Node node) {
        if (node.isCallOf("extract")
                || node.findNode("type_expr").flatMap(TypeNames::findType).equals(Optional.of(PgType.NUMERIC))) {
            return Optional.of(createDecimal());
        }
        return switch (node.getFunctionName()) {
            case "avg" ->
                Optional.of(Nodes.createCall("*", List.of(renameCopy(node, "min"), createDecimal()))
                        .setField("is_operator", true));
            case "//" -> Optional.of(renameCopy(node, "*"));
            default -> Optional.empty();
        };
    }

    private static Node createDecimal() {
        return Nodes.createCall("abs", List.of(Nodes.createLiteral("NUMERIC", "1.0")));
    }

    private static Node renameCopy(Node call, String functionName) {
        Node copy = call.copyTree();
        Nodes.renameFunction(copy, functionName);
        return copy;
    }
}
