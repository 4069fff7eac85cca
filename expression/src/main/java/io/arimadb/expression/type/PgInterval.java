package io.arimadb.expression.type;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** A value of type {@code interval}. The fields are independent, since months and days vary in length. */
public record PgInterval(int months, int days, long micros) {
    private static final long DAYS_PER_MONTH = 30;

    /** Returns the length by which PostgreSQL compares intervals: a month has 30 days, and a day 24 hours. */
    public Duration toDuration() {
        return Duration.ofDays(DAYS_PER_MONTH * months + days).plus(micros, ChronoUnit.MICROS);
    }
}
