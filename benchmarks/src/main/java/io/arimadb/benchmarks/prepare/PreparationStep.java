package io.arimadb.benchmarks.prepare;

/** A query whose result is stored, and a value whose sum, with that of {@code kwh}, checks that result. */
enum PreparationStep {
    CLEAN("SELECT ts, meter_id, kwh FROM bench_readings WHERE quality <> 'F'", "kwh * meter_id"),
    FEEDERS(
            "SELECT ts, feeder_id, sum(kwh) AS kwh FROM bench_readings JOIN bench_meters USING (meter_id) GROUP BY 1, 2",
            "kwh * feeder_id"),
    DAYS(
            "SELECT (ts AT TIME ZONE 'Australia/Melbourne')::date AS day, meter_id, sum(kwh) AS kwh FROM bench_readings GROUP BY 1, 2",
            "kwh * (day - date '2014-01-01')"),
    WEATHER(
            "SELECT ts, meter_id, kwh, temperature FROM bench_readings JOIN bench_weather USING (ts)",
            "kwh * temperature"),
    DEDUPLICATE(
            "SELECT DISTINCT ON (meter_id, ts) * FROM bench_readings ORDER BY meter_id, ts, quality DESC",
            "CASE WHEN quality = 'S' THEN 1 ELSE 0 END"),
    DIFFERENCES(
            "SELECT ts, meter_id, kwh, kwh - lag(kwh) OVER (PARTITION BY meter_id ORDER BY ts) AS change FROM bench_readings",
            "abs(change)");

    private final String query;
    private final String checkedValue;

    PreparationStep(String query, String checkedValue) {
        this.query = query;
        this.checkedValue = checkedValue;
    }

    String getQuery() {
        return query;
    }

    String getCheckedValue() {
        return checkedValue;
    }
}
