package io.arimadb.sql.query.translate;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.ViewLiterals;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalInt;

/** Translates literals and parameters. A literal is read by its {@link PgType}, never by DuckDB's more lenient rules. */
public final class Literals {
    /** The parameter that holds the start time of the transaction. */
    public static final String TRANSACTION_TIME_PARAMETER = "transaction_time";

    /** The parameter that holds the start time of the statement. */
    public static final String STATEMENT_TIME_PARAMETER = "statement_time";

    /** The client's {@code $1} becomes {@code $p1}, since DuckDB's numbered parameters must be consecutive. */
    public static final String PARAMETER_PREFIX = "p";

    /** A longer number is a double, so that a product of two exact ones fits a DECIMAL. */
    private static final int MAX_EXACT_DIGIT_COUNT = 20;

    private Literals() {}

    static Expr translateLiteral(Node literal) {
        String text = literal.getText("text");
        return switch (literal.getText("kind")) {
            case "NULL_LITERAL" -> Expr.NULL;
            case "BOOLEAN" -> parseLiteral(text, SqlType.of(PgType.BOOL));
            case "STRING" -> createString(text, literal);
            case "INTEGER", "NUMERIC" -> createNumber(text);
            default -> throw Errors.createUnsupportedError("this kind of literal");
        };
    }

    static Expr createString(String text) {
        return createString(text, Node.create());
    }

    /** {@code text} is that of {@code literal}, or of an element of it. */
    private static Expr createString(String text, Node literal) {
        return Expr.createUntyped(
                new BoundExpression.Constant(text, SqlType.of(PgType.UNKNOWN)),
                text,
                type -> resolveString(text, type, literal));
    }

    private static Expr resolveString(String text, SqlType type, Node literal) {
        if (type.isArray()) {
            return parseArray(text, type, literal);
        }
        if (!type.isTimeText()) {
            return parseLiteral(ViewLiterals.convertText(literal, text, type.pgType()), type);
        }
        Expr timeText = createString(ViewLiterals.convertTimeText(literal, text));
        return type.equals(TimeTexts.UNPARSED_TYPE) ? timeText : TimeTexts.normalizeValue(timeText, type);
    }

    private static Expr parseArray(String text, SqlType type, Node literal) {
        List<Expr> elements = ((List<?>) PgType.TEXT_ARRAY.parseText(text, ZoneOffset.UTC))
                .stream()
                        .map(element -> element == null ? Expr.NULL : createString((String) element, literal))
                        .toList();
        return Expr.createTyped(
                "[" + Expr.joinSql(Coercions.castAll(elements, type.getElementType()), ", ") + "]", type);
    }

    static Expr createNumber(String text) {
        SqlType type = Ints.tryParse(text) != null
                ? SqlType.of(PgType.INT4)
                : Longs.tryParse(text) != null ? SqlType.of(PgType.INT8) : getNumericType(text);
        return parseLiteral(text, type).withLiteral(text);
    }

    /** Returns the type that holds the numeric literal {@code text} exactly, if there is one. */
    static SqlType getNumericType(String text) {
        return PgType.NUMERIC.parseText(text, ZoneOffset.UTC) instanceof BigDecimal number
                ? getNumericType(number)
                : SqlType.of(PgType.NUMERIC);
    }

    /** Returns the type that holds {@code number} exactly, or else the double, whose scale is negative. */
    public static SqlType getNumericType(BigDecimal number) {
        int scale = Math.max(0, number.scale());
        return Math.max(0, number.precision() - number.scale()) + scale <= MAX_EXACT_DIGIT_COUNT
                ? SqlType.ofDecimal(scale)
                : SqlType.of(PgType.NUMERIC);
    }

    static Expr translateParameter(Node parameter, Environment environment) {
        int number = Integer.parseInt(parameter.getText("identifier"));
        String name = PARAMETER_PREFIX + number;
        PgType declaredType = environment.getParameterType(number);
        Integer scale = environment.getParameterScale(number);
        if (scale != null) {
            return SqlType.of(declaredType).isInteger()
                    ? CastTranslator.castValue(createNumber(scale.toString()), SqlType.of(declaredType))
                    : Expr.of(new BoundExpression.Parameter(name, new SqlType(declaredType, scale)), List.of());
        }
        if (declaredType != PgType.UNKNOWN) {
            return createParameter(name, declaredType);
        }
        return Expr.createUntyped(new BoundExpression.Parameter(name, SqlType.of(PgType.UNKNOWN)), null, type -> {
            environment.inferParameterType(number, type.pgType());
            return CastTranslator.castValue(createParameter(name, environment.getParameterType(number)), type);
        });
    }

    /** Returns the number of the parameter that {@code value} is, if it had no type when it was translated. */
    static OptionalInt findUntypedParameter(Expr value) {
        return value.isUntyped() && value.tree() instanceof BoundExpression.Parameter parameter
                ? OptionalInt.of(Integer.parseInt(parameter.name().substring(PARAMETER_PREFIX.length())))
                : OptionalInt.empty();
    }

    static Expr createParameter(String name, PgType type) {
        return type.getElementType() == PgType.INTERVAL
                ? CastTranslator.castValue(createParameter(name, PgType.TEXT_ARRAY), SqlType.of(type))
                : Expr.of(new BoundExpression.Parameter(name, SqlType.of(type)), List.of());
    }

    /** Returns translated {@code sql} in a form that DuckDB can check without values. It is not for execution. */
    public static String replaceParametersWithNull(String sql) {
        return sql.replaceAll("\\$\\w+::VARCHAR", "NULL::VARCHAR");
    }

    private static Expr parseLiteral(String text, SqlType type) {
        if (type.pgType() == PgType.RECORD) {
            throw Errors.createUnsupportedError("a record literal");
        }
        Object value = type.pgType().parseText(text, ZoneOffset.UTC);
        return switch (type.pgType()) {
            // A plan serves any session on any day, so these are parsed again when it runs.
            case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                CastTranslator.createCast(parseLiteral(text, SqlType.of(PgType.TEXT)), type);
            default -> Expr.of(new BoundExpression.Constant(value, type), List.of());
        };
    }
}
