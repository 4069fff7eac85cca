package io.arimadb.expression.function;

import com.google.common.math.DoubleMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic on intervals, in which a month carries over as 30 days and a day as 24 hours. */
public final class IntervalFunctions {
    private static final int DAYS_PER_MONTH = 30;
    private static final int SECONDS_PER_DAY = 86_400;

    private IntervalFunctions() {}

    public static PgInterval createInterval(long months, long days, long micros) {
        return new PgInterval(Math.toIntExact(months), Math.toIntExact(days), micros);
    }

    public static long getMonths(PgInterval interval) {
        return interval.months();
    }

    public static long getDays(PgInterval interval) {
        return interval.days();
    }

    public static long getMicros(PgInterval interval) {
        return interval.micros();
    }

    /** DuckDB's own operator would leave an unpacked constant in a time minus an interval. */
    public static PgInterval negateInterval(PgInterval interval) {
        return createInterval(-(long) interval.months(), -(long) interval.days(), Math.negateExact(interval.micros()));
    }

    public static PgInterval multiplyInterval(PgInterval interval, double factor) {
        return scaleInterval(interval, field -> field * factor);
    }

    public static PgInterval divideInterval(PgInterval interval, double divisor) {
        NumericFunctions.checkDivisor(divisor);
        return scaleInterval(interval, field -> field / divisor);
    }

    /** The fraction of each field carries into the next smaller one, rounded to six decimals as in PostgreSQL. */
    private static PgInterval scaleInterval(PgInterval interval, DoubleUnaryOperator scale) {
        double months = scale.applyAsDouble(interval.months());
        double days = scale.applyAsDouble(interval.days());
        double carriedDays = roundToMillionths(months % 1 * DAYS_PER_MONTH);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays % 1) * SECONDS_PER_DAY);
        double micros = scale.applyAsDouble((double) interval.micros()) + carriedSeconds % SECONDS_PER_DAY * 1e6;
        return createInterval(
                DoubleMath.roundToLong(months, RoundingMode.DOWN),
                (long) days + (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY),
                DoubleMath.roundToLong(micros, RoundingMode.HALF_EVEN));
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    public static PgInterval justifyHours(PgInterval interval) {
        long micros = Math.addExact(Math.multiplyExact(DateTimes.MICROS_PER_DAY, interval.days()), interval.micros());
        return createInterval(interval.months(), micros / DateTimes.MICROS_PER_DAY, micros % DateTimes.MICROS_PER_DAY);
    }

    public static PgInterval justifyDays(PgInterval interval) {
        long days = (long) interval.months() * DAYS_PER_MONTH + interval.days();
        return createInterval(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, interval.micros());
    }

    public static PgInterval justifyInterval(PgInterval interval) {
        return justifyDays(justifyHours(
                createInterval(0, (long) interval.months() * DAYS_PER_MONTH + interval.days(), interval.micros())));
    }

    /** Returns the length of an interval that stands for a UTC offset. */
    public static long getOffsetMicros(PgInterval offset) {
        if (offset.months() != 0 || offset.days() != 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "an interval time zone must not include months or days");
        }
        return offset.micros();
    }

    /** Interpolates between the two nearest of {@code sorted}, ignoring NULLs. */
    public static @Nullable PgInterval findPercentile(List<@Nullable PgInterval> sorted, double fraction) {
        PercentileFunctions.checkFraction(fraction);
        List<PgInterval> values = sorted.stream().filter(Objects::nonNull).toList();
        if (values.isEmpty()) {
            return null;
        }
        double position = fraction * (values.size() - 1);
        PgInterval low = values.get((int) position);
        PgInterval difference = addIntervals(values.get((int) Math.ceil(position)), multiplyInterval(low, -1));
        return addIntervals(low, multiplyInterval(difference, position % 1));
    }

    private static PgInterval addIntervals(PgInterval first, PgInterval second) {
        return createInterval(
                (long) first.months() + second.months(),
                (long) first.days() + second.days(),
                Math.addExact(first.micros(), second.micros()));
    }
}
