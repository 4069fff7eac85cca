package io.arimadb.expression.type;

/** A value of type {@code interval}. The fields are independent, since months and days vary in length. */
public record PgInterval(int months, int days, long micros) {}
