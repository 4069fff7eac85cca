package io.arimadb.sql.function;

import io.arimadb.sql.query.QueryContext;
import java.util.concurrent.TimeUnit;

/** Sends at most one notice a second, none in the first second, and never the same one twice in a row. */
final class ProgressNotices {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final QueryContext context;
    private long lastNoticeNanos = System.nanoTime();
    private String lastMessage = "";

    ProgressNotices(QueryContext context) {
        this.context = context;
    }

    void reportProgress(String message) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastNoticeNanos >= INTERVAL_NANOS && !message.equals(lastMessage)) {
            context.sendNotice(message);
            lastNoticeNanos = nowNanos;
            lastMessage = message;
        }
    }
}
