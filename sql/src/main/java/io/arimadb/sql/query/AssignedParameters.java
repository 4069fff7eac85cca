package io.arimadb.sql.query;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.List;

/** Checks an undeclared parameter that is assigned to a column, and whose type another of its uses has decided. */
public final class AssignedParameters {
    private AssignedParameters() {}

    /** Returns whether {@code declaredTypes} lacks the type of the parameter {@code number}, which starts at 1. */
    public static boolean isUndeclared(int number, List<PgType> declaredTypes) {
        return number > declaredTypes.size() || declaredTypes.get(number - 1) == PgType.UNKNOWN;
    }

    /**
     * Throws if parsing a value as {@code parameterType} can discard a part that {@code columnType} would keep, such as the time of day.
     * PostgreSQL refuses any two different types.
     */
    public static void checkType(int number, PgType parameterType, PgType columnType) {
        if (!keepsValue(parameterType, columnType)) {
            throw createConflictError(number, parameterType, columnType);
        }
    }

    /** Returns whether {@code parameterType} converts implicitly to {@code useType} but lacks a part of its values, as a date lacks the time of day. */
    public static boolean isNarrowerType(PgType parameterType, PgType useType) {
        return useType != PgType.UNKNOWN
                && !SqlType.of(useType).isString()
                && Casts.isImplicit(parameterType, useType)
                && !keepsValue(parameterType, useType);
    }

    private static boolean keepsValue(PgType parameterType, PgType columnType) {
        SqlType type = SqlType.of(parameterType);
        return type.isFloat()
                ? SqlType.of(columnType).isFloat() && Casts.isImplicit(columnType, parameterType)
                : type.isString()
                        || (type.isNumber() && SqlType.of(columnType).isNumber())
                        || Casts.isImplicit(columnType, parameterType);
    }

    public static ArimadbException createConflictError(int number, PgType parameterType, PgType columnType) {
        return new ArimadbException(
                ErrorCode.AMBIGUOUS_PARAMETER,
                "inconsistent types deduced for parameter $%1$d, which is assigned to a column of type %2$s but also used as %3$s; write $%1$d::%2$s at its first use, or use two parameters"
                        .formatted(number, columnType.getSqlName(), parameterType.getSqlName()));
    }
}
