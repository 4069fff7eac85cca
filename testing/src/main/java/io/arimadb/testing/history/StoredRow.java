package io.arimadb.testing.history;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A row with all its columns. No fit reads {@code note} and {@code quality}, but clustering must keep them with their row.
 *
 * @param value NaN for NULL
 */
record StoredRow(
        @Nullable String note,
        long key,
        double value,
        @Nullable Integer quality) {
    /** The time column is not the first. */
    static final String COLUMNS = "note text, ts bigint, value double precision, quality integer";

    /** The options of a COPY whose lines are also lists of SQL literals. */
    static final String COPY_OPTIONS = "(FORMAT csv, NULL 'NULL', QUOTE '''')";

    /** Derives the other columns from {@code key} and {@code value}. A note can be NULL, empty or not ASCII. */
    static StoredRow create(long key, double value) {
        SplittableRandom random = new SplittableRandom(31 * key + Double.doubleToLongBits(value));
        return new StoredRow(
                random.nextInt(3) == 0 ? null : ("z\u00e4hler" + random.nextInt(1000)).repeat(random.nextInt(3)),
                key,
                value,
                random.nextInt(4) == 0 ? null : random.nextInt(-1000, 1000));
    }

    static StoredRow parseLine(String line) {
        List<String> fields =
                Splitter.on(',').trimResults(CharMatcher.anyOf("'\n")).splitToList(line);
        return new StoredRow(
                fields.get(0).equals("NULL") ? null : fields.get(0),
                Long.parseLong(fields.get(1)),
                fields.get(2).equals("NULL") ? Double.NaN : Double.parseDouble(fields.get(2)),
                fields.get(3).equals("NULL") ? null : Integer.valueOf(fields.get(3)));
    }

    static StoredRow read(ResultSet row) throws SQLException {
        return new StoredRow(
                row.getString("note"),
                row.getLong("ts"),
                Objects.requireNonNullElse(row.getObject("value", Double.class), Double.NaN),
                row.getObject("quality", Integer.class));
    }

    String formatLiterals() {
        return String.join(
                ",",
                note == null ? "NULL" : "'" + note + "'",
                Long.toString(key),
                Double.isNaN(value) ? "NULL" : Double.toString(value),
                Objects.toString(quality, "NULL"));
    }

    /** The sum of these hashes is a checksum that does not depend on the order of the rows. */
    long computeHash() {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(key)
                .putDouble(value)
                .putLong(quality == null ? Long.MIN_VALUE : quality)
                .putUnencodedChars(Objects.toString(note, "NULL"))
                .hash()
                .asLong();
    }
}
