package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.benchmarks.search.SeriesShape;
import io.arimadb.model.generator.SeriesSpec;
import java.sql.Connection;

/**
 * One of the workload's series, largest first: two of 3e9 rows, six of 3e8, and the rest from 3e7 down to 5e4.
 *
 * @param scale multiplies the row count; size classes always refer to the unscaled count
 */
record SeriesDefinition(String tablePrefix, int index, double scale) {
    static final int COUNT = 40;
    static final double MAX_ROW_COUNT = 3e9;

    private static final int FIRST_GEOMETRIC_INDEX = 8;
    private static final long MIN_ROW_COUNT = 20_000;

    SearchClient createClient(Connection connection) {
        return new SearchClient(connection, getTableName(), createSpec().getKeyStep());
    }

    String getTableName() {
        return tablePrefix + index;
    }

    SeriesSpec createSpec() {
        SeriesShape shape = index % 4 == 3 ? SeriesShape.ARIMA : SeriesShape.FEEDERS;
        return shape.createSpec(Math.max(MIN_ROW_COUNT, Math.round(getUnscaledRowCount() * scale)), index + 1);
    }

    boolean isShort() {
        return getUnscaledRowCount() < 1e6;
    }

    String getSizeClass() {
        if (index < FIRST_GEOMETRIC_INDEX) {
            return index < 2 ? "3e9 rows" : "3e8 rows";
        }
        return isShort() ? "under 1e6 rows" : "1e6 to 3e7 rows";
    }

    /** Returns a Zipf weight. The stride spreads each size over the ranks; the largest series ranks third. */
    double getPopularity() {
        return 1.0 / (1 + (17 * index + 2) % COUNT);
    }

    private double getUnscaledRowCount() {
        if (index < FIRST_GEOMETRIC_INDEX) {
            return index < 2 ? MAX_ROW_COUNT : 3e8;
        }
        return 3e7 * Math.pow(5e4 / 3e7, (index - FIRST_GEOMETRIC_INDEX) / (COUNT - 1.0 - FIRST_GEOMETRIC_INDEX));
    }
}
