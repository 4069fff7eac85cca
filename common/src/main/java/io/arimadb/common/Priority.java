package io.arimadb.common;

/** Whether somebody waits for a piece of work. It is part of the queue key, which every task of that work carries. */
public enum Priority {
    INTERACTIVE(""),
    BATCH("batch:");

    private final String keyPrefix;

    Priority(String keyPrefix) {
        this.keyPrefix = keyPrefix;
    }

    /** Returns the priority with which a {@link FairExecutor} runs the tasks of {@code queueKey}. */
    public static Priority ofQueueKey(Object queueKey) {
        return queueKey instanceof String text && text.startsWith(BATCH.keyPrefix) ? BATCH : INTERACTIVE;
    }

    /** Returns the queue key with this priority for {@code name}, which must not begin with a user's text. */
    public String toQueueKey(String name) {
        return keyPrefix + name;
    }
}
