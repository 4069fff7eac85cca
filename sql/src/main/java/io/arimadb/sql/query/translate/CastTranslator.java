package io.arimadb.sql.query.translate;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.JavaFunctions;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.TypeNames;
import java.util.List;
import java.util.function.UnaryOperator;

/** Translates conversions between types. */
final class CastTranslator {
    private static final SqlType TEXT = SqlType.of(PgType.TEXT);

    private CastTranslator() {}

    /** Translates a written cast, whose type may have modifiers. */
    static Expr translateCast(Expr operand, Node typeExpression) {
        PgType type = TypeNames.findType(typeExpression)
                .filter(found -> found != PgType.JSON)
                .orElseThrow(() ->
                        Errors.createUnsupportedError("type \"%s\"".formatted(TypeNames.getName(typeExpression))));
        if (type.getElementType() == null) {
            return castWithModifiers(operand, type, TypeNames.getModifiers(typeExpression));
        }
        List<Integer> modifiers =
                TypeNames.getModifiers(typeExpression.getNodes("children").getFirst());
        if (type.getElementType() == PgType.NUMERIC
                && operand.type().isArray()
                && operand.type().getElementType().isInteger()) {
            // An array of numerics without a scale would hold the integers as doubles.
            return mapElements(operand, element -> castWithModifiers(element, PgType.NUMERIC, modifiers));
        }
        Expr array =
                operand.getPgType() == type ? TimeTexts.removeSortKey(operand) : castValue(operand, SqlType.of(type));
        return modifiers.isEmpty()
                ? array
                : mapElements(array, element -> castWithModifiers(element, element.getPgType(), modifiers));
    }

    static Expr castWithModifiers(Expr operand, PgType type, List<Integer> modifiers) {
        Errors.checkSyntax(
                modifiers.size() <= (type == PgType.NUMERIC ? 2 : 1),
                "too many modifiers for type " + type.getSqlName());
        if (type == PgType.NUMERIC) {
            return modifiers.isEmpty()
                    ? castToNumeric(operand)
                    : castToDecimal(operand, modifiers.getFirst(), modifiers.size() > 1 ? modifiers.get(1) : 0);
        }
        Expr value = castValue(operand, SqlType.of(type));
        if (type == PgType.CHAR || type == PgType.NAME) {
            return Expr.of(
                    "left(%s, %d)".formatted(value.sql(), type == PgType.CHAR ? 1 : SqlLimits.MAX_IDENTIFIER_BYTES),
                    value.type());
        }
        if (modifiers.isEmpty()) {
            return value;
        }
        Errors.checkSyntax(
                !value.type().isString() || modifiers.getFirst() > 0, "the length of a string type must be at least 1");
        String rounded = "java_round_micros(epoch_us(%1$s), " + DateTimes.POSTGRES_EPOCH_MICROS + ", %2$d)";
        String template = switch (type) {
            case VARCHAR -> "left(%1$s, %2$d)";
            case BPCHAR -> "rpad(%1$s, java_check_size(%2$d)::INTEGER, ' ')";
            case TIMESTAMP -> "make_timestamp(" + rounded + ")";
            case TIMESTAMPTZ -> "make_timestamptz(" + rounded + ")";
            case TIME -> "java_create_time(java_round_micros(epoch_us(%1$s), 0, %2$d))";
            default -> throw Errors.createUnsupportedError("a modifier of type " + type.getSqlName());
        };
        return Expr.of(template.formatted(value.sql(), modifiers.getFirst()), value.type());
    }

    /** Converts to numeric, exactly if the value is exact. */
    static Expr castToNumeric(Expr value) {
        if (value.literal() != null) {
            return castValue(value, Literals.getNumericType(value.literal()));
        }
        return value.type().isDecimal()
                ? value
                : castValue(value, value.type().isInteger() ? SqlType.ofDecimal(0) : SqlType.of(PgType.NUMERIC));
    }

    private static Expr castToDecimal(Expr operand, int precision, int scale) {
        if (precision < 1 || precision > SqlType.MAX_PRECISION || scale < 0 || scale > precision) {
            throw Errors.createUnsupportedError("numeric(%d, %d)".formatted(precision, scale));
        }
        SqlType type = SqlType.ofDecimal(scale);
        Expr exact = castValue(operand.type().isString() ? operand : castToNumeric(operand), type);
        return Expr.createTyped("%s::DECIMAL(%d, %d)".formatted(exact.sql(), precision, scale), type);
    }

    static Expr castValue(Expr value, SqlType target) {
        SqlType source = value.type();
        if (value.resolver() != null) {
            return value.resolver().apply(target);
        }
        if (TimeTexts.hasSeveralSources(target)) {
            return TimeTexts.normalizeValue(value, target);
        }
        if (source.equals(target)) {
            return value;
        }
        if (value.literal() != null
                && source.equals(SqlType.of(PgType.NUMERIC))
                && (target.pgType() == PgType.FLOAT8 || target.pgType() == PgType.FLOAT4)) {
            return castValue(Literals.createString(value.literal()), target);
        }
        if (source.isArray() && target.isArray()) {
            return mapElements(value, element -> castValue(element, target.getElementType()));
        }
        if (target.isTimeText()) {
            return source.isTimeText() && source.getSourceMask() == target.getSourceMask()
                    ? Expr.of(value.sql(), target)
                    : TimeTexts.prependSortKey(value, target);
        }
        if (source.isTimeText() && target.pgType() == PgType.TIME) {
            return castValue(castValue(value, SqlType.of(PgType.TIMESTAMP)), target);
        }
        if (source.hasTimeText()) {
            return castValue(TimeTexts.removeSortKey(value), target);
        }
        if (target.isString()) {
            return source.isArray() || source.pgType() == PgType.RECORD || SqlType.OID_ALIASES.containsValue(source)
                    ? Expr.of(formatValue(value).sql(), target)
                    : createCast(value, target);
        }
        String oidAlias = SqlType.OBJECT_NAMES.inverse().get(source);
        if (oidAlias != null && (target.isInteger() || target.pgType() == PgType.OID)) {
            // The name of oid 0 is a hyphen.
            return Expr.createTyped(
                    "%scast_%s(regexp_replace(%s, '^-$', '0'))".formatted(PgCatalog.PREFIX, oidAlias, value.sql()),
                    target);
        }
        if (source.isString()) {
            return parseValue(value, target);
        }
        Expr result = createCast(value, target);
        return source.isInteger() && target.isInteger() ? result.withLiteral(value.literal()) : result;
    }

    static Expr createCast(Expr value, SqlType target) {
        return Expr.of(new BoundExpression.Cast(value.tree(), target, /* isForComparison= */ false), List.of(value));
    }

    static Expr castForDisplay(Expr value) {
        // A USING column must keep the SQL of its side, so that it matches that column in ORDER BY.
        if (TimeTexts.hasSeveralSources(value.type())) {
            return value;
        }
        return value.isUntyped() ? value : castValue(value, value.type().getDisplayType());
    }

    /** Returns the text that a client would see. Unlike a cast, this gives {@code t} for true. */
    static Expr formatValue(Expr value) {
        SqlType type = value.type();
        if (type.isTimeText()) {
            return TimeTexts.removeSortKey(value);
        }
        if (value.isUntyped()) {
            return castValue(value, TEXT);
        }
        if (type.pgType() == PgType.BPCHAR) {
            return Expr.of(value.sql(), TEXT);
        }
        if (type.pgType() == PgType.RECORD) {
            throw Errors.createUnsupportedError("a record as text");
        }
        String oidAlias = SqlType.OID_ALIASES.inverse().get(type);
        if (oidAlias != null) {
            return Expr.createTyped("%scast_%s(%s)".formatted(PgCatalog.PREFIX, oidAlias, value.sql()), TEXT);
        }
        if (!type.isArray() && type.pgType() != PgType.BOOL) {
            return createCast(value, TEXT);
        }
        Expr operand = type.isArray() ? mapElements(value, CastTranslator::formatValue) : value;
        return Expr.of(JavaFunctions.getFormatterName(operand.getPgType()) + "(" + operand.sql() + ")", TEXT);
    }

    static Expr mapElements(Expr array, UnaryOperator<Expr> mapper) {
        Expr element = mapper.apply(Expr.of("element", array.type().getElementType()));
        return Expr.of(
                element.sql().equals("element")
                        ? array.sql()
                        : "list_transform(%s, lambda element: %s)".formatted(array.sql(), element.sql()),
                element.type().getArrayType());
    }

    private static Expr parseValue(Expr text, SqlType target) {
        return target.isDecimal()
                ? createCast(text, target)
                : castValue(
                        createCast(text, SqlType.of(target.isArray() ? PgType.TEXT_ARRAY : target.pgType())), target);
    }
}
