package io.arimadb.sql.query.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.arimadb.expression.type.PgType;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads type expressions. */
public final class TypeNames {
    /** Separates a type name from a precision that DuckDB's parser would lose or refuse, as in {@code "timestamp:3"}. */
    static final String PRECISION_SEPARATOR = ":";

    private static final int MAX_REAL_PRECISION = 24;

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
            case "char" -> Optional.of(PgType.CHAR);
            case "float" ->
                Optional.of(
                        getNumbers(type).stream().anyMatch(bits -> bits <= MAX_REAL_PRECISION)
                                ? PgType.FLOAT4
                                : PgType.FLOAT8);
            default -> PgType.findByName(name);
        };
    }

    /** Returns the name of {@code type}, with its schema unless that is {@code pg_catalog}. */
    public static String getName(Node type) {
        String schema = type.getText("schema");
        return (schema.isEmpty() || schema.equals("pg_catalog") ? "" : schema + ".")
                + splitName(type).getFirst();
    }

    /** Returns the length, or the precision and scale, of a type that is not an array. */
    public static List<Integer> getModifiers(Node type) {
        return getName(type).equals("float") ? List.of() : getNumbers(type);
    }

    private static List<Integer> getNumbers(Node type) {
        return Stream.concat(
                        splitName(type).stream().skip(1),
                        type.getNodes("children").stream()
                                .map(child -> child.findLiteral("INTEGER").orElse("")))
                .map(text -> (Integer) PgType.INT4.parseText(text, ZoneOffset.UTC))
                .toList();
    }

    private static List<String> splitName(Node type) {
        return Splitter.on(PRECISION_SEPARATOR).splitToList(Ascii.toLowerCase(type.getText("type_name")));
    }
}
