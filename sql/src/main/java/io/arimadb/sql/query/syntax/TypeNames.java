package io.arimadb.sql.query.syntax;

import com.google.common.base.Ascii;
import io.arimadb.sql.query.duckdb.DuckDbValues;
import io.arimadb.sql.type.PgType;
import java.util.List;
import java.util.Optional;

/** Converts between type expressions and {@link PgType}. */
public final class TypeNames {
    private TypeNames() {}

    /** Returns the type that a parsed type expression names. */
    public static Optional<PgType> findType(Node type) {
        String name = getName(type);
        return switch (name) {
            case "list" ->
                type.getNodes("children").stream()
                        .findFirst()
                        .flatMap(TypeNames::findType)
                        .flatMap(PgType::findArrayType);
            case "double" -> Optional.of(PgType.FLOAT8);
            default -> PgType.findByName(name);
        };
    }

    static String getName(Node type) {
        return Ascii.toLowerCase(type.getText("type_name"));
    }

    /** Returns DuckDB's type expression. It has no decimal of unlimited precision, so NUMERIC becomes DOUBLE. */
    static Node createType(PgType type) {
        PgType elementType = type.getElementType();
        return elementType != null
                ? Nodes.createType("list", List.of(createType(elementType)))
                : Nodes.createType(DuckDbValues.getTypeName(type == PgType.NUMERIC ? PgType.FLOAT8 : type), List.of());
    }
}
