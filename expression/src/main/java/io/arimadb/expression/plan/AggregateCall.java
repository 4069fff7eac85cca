package io.arimadb.expression.plan;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.arimadb.expression.evaluator.Values;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.Optional;

/**
 * An aggregate of the column at {@code columnIndex}, which has {@code argumentType}. NULLs are skipped, so
 * {@code count(*)} counts a constant.
 */
public record AggregateCall(Kind kind, int columnIndex, SqlType argumentType) {
    /** The functions that workers aggregate. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        VAR_SAMP,
        VAR_POP,
        STDDEV_SAMP,
        STDDEV_POP
    }

    /** Returns what computes the SQL function {@code name} on values of {@code argumentType}, if workers can. */
    public static Optional<Kind> findKind(String name, SqlType argumentType) {
        Kind kind = switch (name) {
            case "count_star" -> Kind.COUNT;
            case "bool_and", "every" -> Kind.MIN;
            case "bool_or" -> Kind.MAX;
            case "variance" -> Kind.VAR_SAMP;
            case "stddev" -> Kind.STDDEV_SAMP;
            default -> Enums.getIfPresent(Kind.class, Ascii.toUpperCase(name)).orNull();
        };
        boolean isScalar = Values.findVectorType(argumentType).isPresent() && !argumentType.isArray();
        return Optional.ofNullable(kind).filter(found -> switch (found) {
            case COUNT -> true;
            case MIN, MAX -> isScalar;
            case SUM, AVG -> isScalar && argumentType.isNumber();
            default -> argumentType.pgType() == PgType.FLOAT8;
        });
    }
}
