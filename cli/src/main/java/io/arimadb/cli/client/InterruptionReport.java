package io.arimadb.cli.client;

import java.sql.SQLException;

/** Until it is closed, reports an unknown outcome if a signal ends the process, since a statement that has been sent may still commit. */
public final class InterruptionReport implements AutoCloseable {
    private volatile boolean isOpen = true;

    private InterruptionReport() {}

    /** For {@code outcome}, see {@link Client#describeOutcome}. */
    public static InterruptionReport open(String statementName, String outcome) {
        InterruptionReport report = new InterruptionReport();
        SQLException failure =
                Client.describeOutcome(new SQLException("arimadb: interrupted during " + statementName), outcome);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (report.isOpen) {
                System.err.println(failure.getMessage());
            }
        }));
        return report;
    }

    @Override
    public void close() {
        isOpen = false;
    }
}
