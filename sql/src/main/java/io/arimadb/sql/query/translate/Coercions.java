package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** PostgreSQL's rules for converting values without a written cast. */
final class Coercions {
    private Coercions() {}

    /** Returns the type to which all {@code values} convert, as the branches of a CASE do. */
    static Optional<SqlType> findCommonType(List<Expr> values) {
        List<SqlType> types = values.stream()
                .filter(value -> !value.isUntyped())
                .map(Expr::type)
                .distinct()
                .toList();
        if (types.isEmpty()) {
            return Optional.of(SqlType.of(PgType.TEXT));
        }
        // The scale of an untyped value is unknown, so it makes a numeric inexact.
        boolean hasUnknownScale = values.stream().anyMatch(value -> value.isUntyped() && !value.equals(Expr.NULL));
        return Casts.findCommonType(types.stream().map(SqlType::pgType).collect(Collectors.toSet()))
                .map(common -> {
                    List<SqlType> timeTexts =
                            types.stream().filter(SqlType::hasTimeText).toList();
                    if (!timeTexts.isEmpty()) {
                        return timeTexts
                                .getFirst()
                                .withTimeSources(
                                        timeTexts.stream()
                                                .mapToInt(SqlType::getSourceMask)
                                                .reduce(0, (first, second) -> first | second),
                                        hasUnknownScale
                                                || types.stream()
                                                        .anyMatch(
                                                                type -> !type.hasTimeText() || type.isMixedTimeText()));
                    }
                    List<SqlType> candidates = types.stream()
                            .filter(type -> type.pgType() == common)
                            .toList();
                    boolean isInexact = hasUnknownScale
                            || (candidates.size() > 1 && candidates.stream().anyMatch(type -> type.scale() < 0));
                    return isInexact
                            ? SqlType.of(common)
                            : Collections.max(candidates, Comparator.comparingInt(SqlType::scale));
                });
    }

    /** {@code construct} names the user of the values in an error. */
    static SqlType getCommonType(List<Expr> values, String construct) {
        return findCommonType(values)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.DATATYPE_MISMATCH,
                        "%s types %s cannot be matched"
                                .formatted(
                                        construct,
                                        values.stream()
                                                .filter(value -> !value.isUntyped())
                                                .map(value -> value.type().toString())
                                                .distinct()
                                                .collect(joining(" and ")))));
    }

    static List<Expr> unifyValues(List<Expr> values, String construct) {
        SqlType type = getCommonType(values, construct);
        return values.stream()
                .map(value -> StoredNumerics.castToCommonType(value, type, values))
                .toList();
    }

    static List<Expr> castAll(List<Expr> values, SqlType type) {
        return values.stream()
                .map(value -> CastTranslator.castValue(value, type))
                .toList();
    }

    /** Converts the operand of {@code construct}, which must have an implicit conversion to {@code type}. */
    static Expr coerceValue(Expr value, PgType type, String construct) {
        if (!Casts.isImplicit(value.getPgType(), type)) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "argument of %s must be type %s, not type %s"
                            .formatted(construct, type.getSqlName(), value.type()));
        }
        return CastTranslator.castValue(value, SqlType.of(type));
    }

    /** Returns the type in which {@code operator} compares its operands. */
    static SqlType getComparisonType(Expr left, String operator, Expr right) {
        List<Expr> operands = List.of(left, right);
        SqlType common = findCommonType(operands).orElseThrow(() -> Errors.createOperatorError(operator, operands));
        if (common.isTimeText()) {
            // Text that is no time is unequal to every time, but has no order among them.
            return common.withTimeSources(common.getSourceMask(), /* isMixed= */ !operator.matches("[<>]=?"));
        }
        boolean isMixed = !left.isUntyped() && !right.isUntyped() && left.getPgType() != right.getPgType();
        return switch (common.pgType()) {
            case FLOAT4 -> isMixed ? SqlType.of(PgType.FLOAT8) : common;
            case OID -> SqlType.of(isMixed ? PgType.INT8 : PgType.OID);
            default -> common;
        };
    }

    /** Converts a value to be compared as {@code type}. Trailing spaces of a {@code character} do not count. */
    static Expr castForComparison(Expr value, SqlType type) {
        if (type.isTimeText()) {
            return TimeTexts.getComparisonKey(value, type);
        }
        Expr converted = markForComparison(value, CastTranslator.castValue(value, type));
        return type.pgType() == PgType.BPCHAR
                ? markForComparison(converted, CastTranslator.castValue(converted, SqlType.of(PgType.TEXT)))
                : converted;
    }

    /** Marks {@code converted} if it is one cast of {@code value}. */
    @SuppressWarnings("ReferenceEquality") // A value that needs no conversion can itself be a written cast.
    private static Expr markForComparison(Expr value, Expr converted) {
        return converted.tree() instanceof BoundExpression.Cast cast && cast.operand() == value.tree()
                ? Expr.of(
                        new BoundExpression.Cast(value.tree(), cast.type(), /* isForComparison= */ true),
                        List.of(value))
                : converted;
    }
}
